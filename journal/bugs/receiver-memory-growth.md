# A receiver's memory grew by whole frames

**Symptom.** The soak test showed it. It grew from 4.5 to 9.3 MB in an hour, and never shrank.

**Cause.** Backups were built in blocks of the allocator, which keeps freed blocks of up to 32 MiB.
Frames of the real size grew it only behind a [blocked write](slow-backup-disk.md).

**Fix.** Each backup has its own mapping.

**Cost.** Page faults for every backup.

**Test.** `test_backup_memory.py`, with frames of 24 MB. It fails with the programs of release 0.2.0.
