# Backups livelocked on slow disks

**Symptom.** An independent tester, a model, found it. At 0.3 s per sync, 16 of 60 frames got a backup,
and then none. With a blocked sync, a holder grew by one frame per retry.

**Cause.** The leader timed a write from when it was queued, and discarded the queue's tail. The holder
did not cancel those writes, so each retry waited behind dead ones that kept their memory.

**Fix.** A running holder's write is never discarded for its duration. When the holder has finished none
for 2.5 s, the write stops counting, and another receiver gets a backup. A holder has at most 8 open
backups, and a deletion frees a waiting write at once. Longer timeouts were rejected: some disk is
always slower.

**Cost.** A blocked write keeps one frame in memory until it returns.

**Test.** `copy_policy_test.cpp`: `WritesSucceedHoweverSlowTheDisksAre` and
`BlockedDiskGetsNoRetryAndDelaysNoRelease`; `backup_store_test.cpp`:
`DeletedBackupFreesItsMemoryWhileTheDiskIsBlocked`.
