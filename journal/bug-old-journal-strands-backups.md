# An old journal restored a lost run as empty, and its backups were never delivered

**Found by:** an independent tester, a model.

**How it showed:** After a forced recovery and a later run, a spare sender returned whose journal ended at the start of a lost
run. The holders of that run's backups started after it, and kept their files without delivering them.

**Cause:** The run no longer counted as lost, and was ended at the journal's last frame as if that were certain.

**Fix:** A restoration that ends a run itself records that decisions may be missing, so backups beyond that end are orphaned.

**Cost:** As after any uncertain restoration, frames saved before it count as possibly released.

**Test:** `RestorationPlan.BackupsBeyondTheOldJournalOfARestoredRunAreOrphaned`.

**Open:** The run's report is final without those frames. No fix was attempted.
`KnownIssueRunThatIsRestoredFromAnOldJournalEndsTooEarly` is expected to fail.
