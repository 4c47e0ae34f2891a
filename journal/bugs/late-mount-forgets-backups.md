# A late mount left a frame without its backups

**Symptom.** An independent tester, a model, found it. Receivers started before their volume was
mounted, and wrote replacements under the mount point. The mount hid those, and the log had discarded
the real ones.

**Cause.** A backup that was not found was discarded once two others existed.

**Fix.** It stays in the log while its holder is in service. A replacement that the holder itself writes
[gets a further record](absent-backup-never-replaced.md).

**Cost.** Such a record counts towards the holder's 256 backups until the frame's release.

**Test.** `copy_policy_test.cpp`: `BackupsThatAreNotFoundStayInTheLogBesideTheirReplacements`.
