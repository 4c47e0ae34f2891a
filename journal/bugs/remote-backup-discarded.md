# The last backup on another host was given up

**Symptom.** An independent tester, a model, found it. While the second of two hosts was paused or
drained, its backup was replaced by one on the owner's host, and deleted. The loss of that host then
lost the frame.

**Cause.** Without a receiver in service on another host, two local backups counted as enough.

**Fix.** If the remaining copies would be on one host, a backup on another stays in the log.

**Cost.** Draining the last other host waits for the release of its backups' frames.

**Test.** `copy_policy_test.cpp`: `LastBackupOnAnotherHostIsNotGivenUpForLocalOnes`.
