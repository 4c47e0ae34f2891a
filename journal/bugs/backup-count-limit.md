# Frames beyond 256 for each holder got no backup

**Found by:** Four independent testers, all models.

**How it showed:** A receiver with 1,500 frames was lost. 512 got a backup, and the other 988 were lost at a sender's
reboot. Second backups, or another run's stall, used up the 256 too.

**Cause:** The limit dates from receivers of at most 64 slots.

**Fix:** No count limits a holder. A run's second backups wait while one of its first backups can be assigned. See [the
planner's design](../backup-planner.md).

**Cost:** A holder's view and table grow with its backups.

**Tests:** `EveryFrameOfALargeReceiverHasABackupWithinTenSecondsAndThenASecond` in
`tests/unit/scheduler/copies/backup_rules_test.cpp`.
