# A superseded holder exited with the last backup

**Symptom.** An independent tester, a model, found it. Both holders were paused and replaced. They
resumed and exited at once, and the frame was recorded as lost beside two intact files.

**Cause.** The handover covered only slots, and the successors reported the backups as missing.

**Fix.** The old process reports its backups and its address. `RelocateBackup` makes that address the
backup's source, so the owner and new holders fetch from it as from any holder. It exits when the log no
longer needs the files. Letting the successor copy them was rejected: it needs a second kind of
transfer, and fails if that disk is full.

**Cost.** A new command and a new field in the state.

**Test.** `test_backup_storage.py`: `test_superseded_holders_exit_only_after_their_backups_are_copied`;
`copy_policy_test.cpp`: `SupersededHolderServesItsBackupUntilThatIsReplaced`.
