# Open: a retired job returns with a frame's last backup, and exits without serving it

**Found by.** An independent tester, a model.

**Symptom.** The frame waits for `holders`, naming the job. The file is intact, and a new process with that name and directory claims it.

**Cause.** `RetireJob` drops the job's backups from the log, and a handover serves only those that the log lists.

**Fix.** None yet. `RetireJob` could keep the saved backups until they are replaced, as those of a holder that is down.

**Tests.** `JobMonitorTest.KnownIssueReturningJobIsNotAskedToServeItsBackup`, an expected failure.
