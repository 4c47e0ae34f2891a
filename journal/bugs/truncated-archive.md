# A failed archive passed for a complete one

**Found by:** An independent tester, a model.

**How it showed:** When the output file system filled up, the partial copy answered queries with exit status 0, and the
repeat was refused because the ledger existed.

**Cause:** The command copied straight into `OUTPUT/ledger`.

**Fix:** It writes `OUTPUT/ledger.partial`, removes an earlier one first, and renames it when it is synced and read
back.

**Cost:** None.

**Tests:** `ArchivedRunTest.AFailedCopyIsNoArchiveAndCanBeRepeated`.
