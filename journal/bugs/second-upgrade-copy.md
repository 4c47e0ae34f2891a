# A rollback restored the copy of an earlier upgrade

**Found by:** An independent tester, a model.

**How it showed:** On a host that had been upgraded before, the rollback started without a warning, and lacked every run
since the first upgrade.

**Cause:** The manual's `cp -a sched-1 sched-1.previous` copies into `sched-1.previous` if that exists.

**Fix:** The command copies to a new name and moves it into place, and keeps the earlier copy under a numbered name.

**Cost:** None.

**Tests:** `test_documented_copy_replaces_that_of_an_earlier_upgrade` runs the manual's command twice.
