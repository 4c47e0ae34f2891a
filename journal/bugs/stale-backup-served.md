# A worker got an earlier cluster's bytes

**Symptom.** An independent tester, a model, found it. A backup directory had files of an earlier
cluster with the same ids. After a forced recovery they were kept, and one was served in place of the
new frame.

**Cause.** A file did not name its cluster, and the server selected it by run and frame id.

**Fix.** File names and copy requests carry the receiver's copy token; see
[bug-second-cluster-deletes-backups.md](second-cluster-deletes-backups.md).

**Cost.** See there.

**Test.** `backup_store_test.cpp`: `FilesOfAnotherClusterAreNeitherListedNorUsedNorDeleted`.
