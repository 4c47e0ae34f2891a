# The frames of a job that release 0.4.0 had retired could be recorded as lost

**Found by.** Reading the upgrade after [the fix for retired jobs](retired-job-had-last-copy.md).

**Symptom.** In a unit test, the state recorded such a frame as lost after the upgrade, although the job could return with it.

**Cause.** Only `RetireJob` of format 5 stores a job's name in its frames.

**Fix.** The upgrade stores it in each frame whose `retired_owner_id` names a retired job with a lease. Format 4 does not say who retired the job, so
an operator's retirement counts too.

**Cost.** If the job is gone, the frame waits for `tfb abandon`. Format 4 has no trace of a job's backups, or of a job whose id another has taken. If such a
frame is recorded as lost, that job keeps its copy as a file at its next start.

**Test.** `ReceiverSelectionTest.FrameOfAJobThatFormat4HasRetiredIsNotRecordedAsLost`.
