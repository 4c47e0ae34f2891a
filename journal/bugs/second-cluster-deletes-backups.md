# A second cluster deleted the first one's backups

**Symptom.** An independent tester, a model, found it. A test stand was started from a copy of the
cluster file. Its receivers shared the backup directories, and deleted every file that their views
lacked: 3 of 3 frames were lost.

**Cause.** Nothing told the two clusters apart.

**Fix.** The log stores a random token at each receiver's first registration. It is in each file name,
and a receiver ignores other files. A lock on the directory was rejected, because it protects nothing
while the first cluster's holder is stopped. Two receivers that share a quarantine directory could
overwrite each other's temporary file, so each now has its own.

**Cost.** File names change; the content does not. Files of release 0.2.0 are used if the log lists
them. An operator must delete the files of a cluster that no longer exists, and those of 0.2.0 whose
frames were released while their holder was stopped.

**Test.** `test_backup_storage.py`: `test_second_cluster_with_the_same_names_leaves_the_backups_alone`.
