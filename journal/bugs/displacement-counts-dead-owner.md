# A backup was displaced because a dead owner's slot counted as a copy

**Found by:** An independent tester, a model.

**How it showed:** On full disks, a frame of a destroyed receiver gave up one of its two backups for a hung worker's
frame, and was lost with its other holder. No release had this bug.

**Cause:** The displacement used the rule of the senders' release, in which an owner that is down still counts.

**Fix:** A displacement counts only a slot that a running owner has.

**Cost:** While the disks are full of the backups of absent owners, further frames stay on their senders without a
backup.

**Tests:** `BackupOfAFrameWhoseOwnerIsDownIsNotDisplaced` in `tests/unit/scheduler/copies/backup_rules_test.cpp`.
