# Forcing several replicas corrupted a leader's heap

**Found by.** An independent tester, a model.

**Symptom.** After `replica recover --force` on all three replicas, a scheduler ended with SIGABRT.

**Cause.** Equal logs gave equal forced recoveries in one term. Each replica took the others for its own followers, and
a leader passed an append of its own term to the Raft library.

**Fix.** A forced recovery has the time of its command, and the latest holds. The other replicas exit with the error for
lost entries, and keep their files. A leader that still receives an append of its term exits with an error.

**Rejected.** A term that depends on the replica index can still collide. Preferring the longer log would let a survivor
that was given up end the cluster that replaced it.

**Cost.** The clocks of the machines decide between recoveries that do not know of each other.

**Tests.** `RepeatedRecoveryTest.OfTwo*`, and `test_forcing_every_replica_leaves_the_last_one_serving`.
