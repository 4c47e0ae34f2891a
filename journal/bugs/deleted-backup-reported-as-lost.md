# A holder logged `backup_lost` for a file that it had deleted

**Found by:** an independent tester, a model, in 1 of 8 runs without a fault. Release 0.4.0 has it too.

**How it showed:** An error line and `tfb_receiver_lost_backups_total`, while a holder first listed its new directory.

**Cause:** The listing and the deletion run on two threads. A listing that was read before the deletion added the file again, and the next check missed it.

**Fix:** A listing omits a file from the request of its deletion until the end of the check that was running when the deletion ended.

**Test:** `BackupStoreTest.ListingOmitsAFileWhoseDeletionHasBegun`.
