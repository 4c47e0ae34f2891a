# A backup stayed if its frame was released while its disk was not mounted

**Found by:** An independent tester, a model.

**How it showed:** The file was neither deleted nor counted after the next mount.

**Cause:** The store took an absent file for a deleted one, and stopped checking its directory once it had no file. So a
receiver that started before its disk was mounted also never found that disk's files.

**Fix:** The store checks the directory's identity every 2 s, with or without files, and lists it again after a deletion
that found no file. The file is then claimed, and the ledger's release deletes it.

**Cost:** One `stat` every 2 s on each receiver.

**Tests:** `FileThatWasHiddenAtItsDeletionIsOfferedAgain` in `tests/unit/copies/backup_store_test.cpp`.
