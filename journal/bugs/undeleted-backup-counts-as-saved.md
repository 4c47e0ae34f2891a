# A backup that was never written could count as saved

**Found by:** `test_senders_keep_the_frame_until_a_backup_can_be_written`.

**How it showed:** With a file in place of every backup directory, the senders freed a frame that had no backup at all.

**Cause:** The deletion of a failed write failed too. The store then offered that backup again as a complete file, its
holder claimed it, and the log listed it as saved. The next check of the directory was 2 s away, which hid this from the
test until the checks became periodic.

**Fix:** A failed write is never offered again; a listing finds its file if there is one. Another undeleted backup
counts as unreadable until it has been read in full.

**Cost:** None.

**Tests:** `FailedWriteIsNotOfferedAsAFileAfterItsDeletionFails` and `FileIsOfferedForDeletionAgainAfterAnError` in
`tests/unit/copies/backup_store_test.cpp`.
