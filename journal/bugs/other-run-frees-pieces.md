# A full sender of one run freed the pieces of another

**Found by:** An independent tester, a model.

**How it showed:** Run 2 overflowed its sender. The senders of run 1 freed a frame whose backups were on its owner's
machine, and it was lost with that machine.

**Cause:** One flag stood for the overflows and rings of all senders.

**Fix:** `FullSenders` records each sender. `ReleasePieces` names the sender that needs the space, and the state refuses
one that has no piece of the frame.

**Cost:** None.

**Tests:** `FullSenderOfAnotherRunReleasesNoFrame` in `tests/unit/scheduler/copies/backup_rules_test.cpp`.
