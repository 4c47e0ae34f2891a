# `other_backup_files` counted backups of 0.2.0 that were in use

**Found by:** an independent tester, a model.

**How it showed:** After an upgrade, a holder logged its own backups as `other_backup_files`, which the manual describes as another
cluster's files that may be deleted.

**Cause:** `BackupFiles::list_files` counted every name without the cluster's token.

**Fix:** It does not count a backup name without a token.

**Cost:** No warning mentions a file of 0.2.0 that the log does not list.

**Test:** `BackupStoreTest.FileWithoutATokenIsNotCountedAsAnotherClusters`.
