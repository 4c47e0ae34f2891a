# A corrupt backup stayed if its frame was released while its holder rebooted

**Found by:** An independent tester, a model.

**How it showed:** The file was neither deleted nor counted.

**Cause:** Without the journal a file is unconfirmed, and only a verdict on its claim deletes it. A corrupt file is
never claimed, and was not told apart from a deleted one.

**Fix:** The store reports a corrupt file until it is removed. An unlisted one is deleted if its origin record names
this cluster, and otherwise counts in `unlisted_backup_count`.

**Cost:** None.

**Tests:** `CorruptFileIsReportedWithItsOriginUntilItIsRemoved` in `tests/unit/copies/backup_store_test.cpp`, and
`UnlistedCorruptFileIsDeletedIfItIsThisClustersAndCountedOtherwise` in `tests/unit/receiver/backup_table_test.cpp`.
