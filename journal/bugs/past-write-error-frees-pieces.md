# One past write error made a remote holder count as unable

**Found by:** An independent tester, a model.

**How it showed:** The only remote holder's disk had once been full. With nearly full rings, the senders freed a frame
at its local backup, which cancelled the remote transfer. The frame was lost with one machine.

**Cause:** A holder's failure had no expiry. Reading the code showed a second trigger: for its first second a new leader
has no candidates, so every other host seemed unable.

**Fix:** A failure counts only if it followed the frame's need for a backup, and a silence only if `FarmMonitor` proves
the receiver down. The state refuses the release while a backup to another host is open.

**Cost:** While every remote disk is full, each holder is tried again for later frames, so a ring can overflow for
longer.

**Tests:** `PastWriteErrorDoesNotEndTheWaitForARemoteBackup` and `NewLeaderDoesNotTakeTheOtherHostForUnable` in
`tests/unit/scheduler/copies/backup_rules_test.cpp`.
