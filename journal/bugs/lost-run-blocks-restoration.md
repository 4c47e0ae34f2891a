# A backup file kept a lost run from being restored

**Symptom.** An independent tester, a model, found it. A holder reported a file of a run that the recovered log lacked. The
senders connected 6 s later, but their run was not restored, and they released four saved frames whose owner had rebooted.

**Cause.** The [fix that counts such a run id as used](recovery-with-absent-receiver.md) put it into the run catalog, and
a restoration starts no run that the catalog has.

**Fix.** The state lists the runs of which only the id is known. A restoration frees those ids, and marks again what it could
not restore, in one entry. Holders deliver orphaned backups only once a sender is up, which avoids most second
deliveries. Waiting for half of them would never end in a cluster that runs with fewer.

**Cost.** Orphaned backups wait while all senders are down.

**Test.** `restoration_plan_test.cpp`: `LateSendersRestoreARunWhoseIdCountsAsUsed`.
