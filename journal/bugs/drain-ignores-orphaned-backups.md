# `drain --wait` returned while a holder delivered orphaned backups

**Symptom.** An independent tester, a model, found it. After a forced recovery, the command said "drained and empty" while
the holders still had the last copies of six frames.

**Cause.** It counted only the frames and backups that the log lists.

**Fix.** A receiver's `backup_count` includes the [orphaned backups](recovery-with-absent-receiver.md) of its report.
Each file stays until its frame is released.

**Cost.** None.

**Related.** [Orphaned frames in slots](drain-ignores-orphaned-frames.md) were not counted either.

**Test.** `orphaned_backups_test.cpp`: `HolderIsNotEmptyAndWaitsForTheSenders`.
