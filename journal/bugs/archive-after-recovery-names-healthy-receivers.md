# After a forced recovery and `ledger archive`, `diagnose` named healthy receivers

**Found by:** an independent tester, a model. It is a regression of [bug-archive-hides-receiver-restart.md](archive-hides-receiver-restart.md).
Release 0.2.0 names a receiver only if one of its attempts is retried.

**How it showed:** All 4 receivers had restarted before the run, and the survivor's disk preceded that restart. After a forced recovery
during the run, none was named. Once all replicas had archived the records before that run, all were `receiver_down` (2 of 2 runs).

**Cause:** `decisions_lost` precedes the restored start of the run, so it is archived. The repeated registrations stay, and
`INDEX.names` has their predecessors, so `SymptomReader` counts them as restarts.

**Fix:** The command that repeats a registration also records `registration_lost`, so no run's start separates the two. See
[bug-recovery-names-healthy-receivers.md](recovery-names-healthy-receivers.md).

**Tests:** `test_archive_after_a_recovery_names_no_healthy_receiver`.
