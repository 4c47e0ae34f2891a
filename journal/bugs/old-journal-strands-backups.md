# An old journal restored a lost run as empty, and its backups were never delivered

**Found by:** an independent tester, a model.

**How it showed:** After a forced recovery and a later run, a spare sender returned whose journal ended at the start of a lost
run. The holders of that run's backups started after it, and kept their files without delivering them.

**Cause:** The run no longer counted as lost, and was ended at the journal's last frame as if that were certain.

**Fix:** A restoration that ends a run itself records that decisions may be missing, so backups beyond that end are orphaned.

**Cost:** As after any uncertain restoration, frames saved before it count as possibly released.

**Test:** `RestorationPlan.BackupsBeyondTheOldJournalOfARestoredRunAreOrphaned`.

**The report** was still final without those frames. The state now has a presumed end for each lost run, and for each run
that a restoration has ended without its stop, or that is stopped before its next save. A backup, a late receiver's slot or a later journal raises it, and the frames up
to it end as `unknown`. Such a report can therefore grow after it was final; leaving it provisional was rejected, because the
missing node may never return. The record is a `run_end_changed`, since a sender takes a `run_changed` for the latest run.
`ARunThatIsRestoredFromAnOldJournalIncludesTheBackupsOfItsHolders` and `restored_run_test.cpp` show it.
