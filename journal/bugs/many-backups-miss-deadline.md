# The backups of 4,096 small frames took 20 s in an idle cluster

**Found by:** An independent tester, a model.

**How it showed:** They started at 215 a second, whatever the load.

**Cause:** The checks were spaced in proportion to the due frames, and each started a fixed number of transfers.

**Fix:** A step's cost no longer depends on the due frames. The limit beside the pacer counts the links in use, and a
holder takes up to 64 small frames at once.

**Cost:** None.

**Tests:** `EveryFrameOfALargeReceiverHasABackupWithinTenSecondsAndThenASecond` in
`tests/unit/scheduler/copies/backup_rules_test.cpp`.
