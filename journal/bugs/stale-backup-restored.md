# An old backup was recorded for a new frame with its ids

**Symptom.** An independent tester, a model, found it. A forced recovery lost a whole run, whose id was
then reused. The old files became the backups of the new frame 0, and a worker got their bytes.

**Cause.** A restored backup had to be older than the recovery, but its frame did not. A holder served
any file with the frame's ids.

**Fix.** A file that is older than the frame's save is restored only if a recovery restored
that save. A holder serves only the attempt that its view lists. The check is in the leader, because old
logs must replay unchanged.

**Cost.** One flag in a frame's record.

**Test.** `copy_policy_test.cpp`: `FileFromBeforeARecoveryIsNoBackupOfALaterFrameWithItsIds`.
