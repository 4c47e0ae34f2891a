# A full backup disk on the only other host stopped all building

**Symptom.** An independent tester, a model, found it. A frame of a killed receiver had a local backup,
but the senders never released it. All 201 frames after the ring's wrap were dropped.

**Cause.** The release at an overflow required that no other host is in service, and that no backup is
in transfer. A receiver whose writes all fail counted for both.

**Fix.** Neither condition counts a receiver whose latest backup has failed, stalled or is overdue. The
remote backup is still retried after the release.

**Cost.** The frames of one overflow are dropped, and the released frame's only backup is on its owner's
host until a retry succeeds.

**Test.** `copy_policy_test.cpp`: `FrameWithALocalBackupIsReleasedWhenASenderOverflows`, for a full
disk, a broken link and a blocked disk.
