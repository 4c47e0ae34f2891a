# An unreadable directory counted as empty

**Symptom.** An independent tester, a model, found it. Holders that started while their storage answered
EIO reported their backups as missing. The frame was recorded as lost, and the next start deleted the
intact files.

**Cause.** The error of the listing was ignored, and a backup that the listing lacked was missing.

**Fix.** A backup has a third state, `kUnreadable` or `kNotFound`, in which it protects nothing and is
kept. A file is shown to be deleted only by the directory in which this process has seen it. An empty
mount point and a new disk look the same at a start, so both wait. A marker file was rejected: a
receiver would create it under the mount point too.

**Cost.** If a frame loses its slot, its pieces, and both backups while their holders are stopped, it
waits for `holders` until `tfb abandon`, instead of being recorded as lost.

**Test.** `test_backup_storage.py`:
`test_holders_that_start_during_a_storage_outage_keep_their_backups`; `backup_store_test.cpp`:
`OnlyTheDirectoryThatHadAFileShowsThatItIsDeleted`.
