# A backup on a failed disk counted for ever

**Symptom.** An independent tester, a model, found it. A holder whose disk answered EIO kept its backup
in the log. No replacement was made, and no alert fired.

**Cause.** Every error except ENOENT was only logged.

**Fix.** Every 2 s a holder opens each file, and reads one past the page cache. A failed read, or none
that completes for 5 s, makes a backup unreadable. The leader replaces it after 3 s.
`tfb_unprotected_frames` counts only readable backups on running holders, and `TfbBackupsUnreadable`
names the holder.

**Cost.** One read from the disk every 2 s on a receiver that has backups.

**Test.** `backup_store_test.cpp`: `FileOnAFailedDiskDoesNotCountUntilTheDiskWorksAgain` and
`FileOnABlockedDiskDoesNotCount`; `copy_policy_test.cpp`:
`UnreadableBackupIsReplacedBeforeItIsDiscarded`.
