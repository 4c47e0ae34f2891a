# A replica could not return to its repaired machine

**Found by.** An independent tester, a model.

**Symptom.** Once the old machine had learned of the replacement, its scheduler exited with status 4 at every start,
also after a move back.

**Cause.** The scheduler checked its stored address before any peer could send the newer one.

**Fix.** It checks when it hears its first peer, whose addresses precede its other messages. An only replica still
checks at once.

**Cost.** A replaced scheduler that reaches no peer waits instead of exiting. Alone, it cannot lead.

**Tests.** `test_replica_moves_back_to_a_machine_that_has_learned_of_its_replacement`.
