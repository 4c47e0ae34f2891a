# After `sudo tfb replica recover --force`, the scheduler could not start

**Found by.** An independent tester, a model.

**Symptom.** The command succeeded, and the only surviving scheduler then exited with "Permission denied" for
`consensus.log`.

**Cause.** The command replaces the file, and the new one belonged to root. `bootstrap` and `ledger archive` did the same. Without `--force`,
the command wrote a copy of a damaged log.

**Fix.** Root gives what these commands create to the owner of the data directory, or of its closest existing parent.
Reading a log changes no file any longer, and `replica recover` says that it is damaged.

**Rejected.** Switching to the owner's user id fails where root has run the scheduler in another user's directory.

**Cost.** None.

**Tests.** `test_*_of_root_leave*` and
`test_recover_without_force_reports_damage_and_changes_no_file`.
