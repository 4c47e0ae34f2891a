# A holder exits if it cannot allocate a backup

Release 0.2.0 has it too.

**Found by:** an independent tester, a model.

**How it showed:** Four of six receivers had an address space limit that left less than a frame. They built frames normally. The
other two were killed, and all four then exited with status 1 and `cannot allocate the memory of a backup`, which stopped all building.
`docs/operations/backups.md` states that a holder needs this memory, but also that another receiver takes a backup that cannot be written, and
that the senders keep the frame while none can. Strict overcommit should have the same effect; it was not tested.

**Cause:** `BackupStore::allocate_memory` throws if `mmap` fails, and nothing reports the backup as failed instead. The leader
assigns the backup to the next receiver, and the frames of each receiver that has exited need backups too.

**Fix:** The holder logs `backup_not_written`, counts a write error, and reports the backup as failed, so the leader chooses another
holder or retries with its backoff. It has no cost. A receiver that cannot start a thread or grow its heap still exits.

**Test:** `test_holder_survives_a_backup_that_it_cannot_allocate` and `BackupStoreTest.FailedAllocationFailsOnlyItsBackup`.
