# Concurrent runs shared the hold time and the pacing of backups

**Found by:** An independent tester, a model.

**How it showed:** One run's full link delayed another run's backups to 20 s. One run's stall made all its frames due,
and their backups made another run's slow receivers drop frames.

**Cause:** There was one typical hold time, one pacer and one congestion flag, and any receiver took one backup whatever
its wire time.

**Fix:** Each partition has its hold times, and each run its `BackupQueue`. A receiver of another run is chosen after
the others, and not at all if the transfer would delay its frames. That exclusion [lost frames](concurrent-run-host-gets-no-backup.md), and
now applies only to a frame that is on two hosts.

**Cost:** The other backups can cost the other run frames: P7 goes first.

**Tests:** `StallOfOneRunCausesNoBackupBesideAFastRun`, `FullLinkOfAnotherRunDelaysNoBackup` and
`SlowOtherRunTest` in
`tests/unit/scheduler/copies/backup_rules_test.cpp`.
