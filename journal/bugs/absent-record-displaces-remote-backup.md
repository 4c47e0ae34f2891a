# The record of an absent file displaced the real backup on another host

**Symptom.** An independent tester, a model, found it. A holder on the second host returned with an
empty disk, and its neighbour wrote the replacement. After a pause of that host, the log kept the record
without a file, and the neighbour deleted the intact one.

**Cause.** Only the oldest record on another host was kept. While the holders are silent, the leader
cannot tell which of them has a file.

**Fix.** Every record on another host stays while the other copies are all on one host.

**Cost.** A drain of that host waits for each of these records.

**Test.** `copy_policy_test.cpp`: `AbsentBackupDoesNotDisplaceItsReplacementOnASilentHost`.
