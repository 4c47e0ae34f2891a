# A retired job returned with a frame's last backup, and exited without serving it

**Found by.** An independent tester, a model.

**Symptom.** The frame waits for `holders`, naming the job. The file is intact, and a new process with that name and directory claims it.

**Cause.** `RetireJob` drops the job's backups from the log, and a handover serves only those that the log lists.

**Fix.** A `HandoverReply` names such a backup if its frame has no other available copy. The job loads it into a slot, from its own
copy server, and checks the digest. From then on it is a slot of a superseded process: the job delivers it if it is the last copy, and
exits after the release.

**Rejected.** To keep the backups in the log at `RetireJob`. The job could not be removed until they are replaced, and every rule that counts
copies would have to exclude retired holders.

**Cost.** Such a job stays until a worker has released the frame, or another copy is available.

**Tests.** `test_retired_job_that_returns_delivers_the_frame_of_its_backup`,
`JobMonitorTest.ReturningJobIsAskedToLoadTheBackupThatItsRetirementHasDropped`, and two of `ReceiverClaimsTest` with `UnlistedBackup`.
