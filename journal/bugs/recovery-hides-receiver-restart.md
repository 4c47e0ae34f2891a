# `diagnose` omitted a receiver that crashed in the outage before a forced recovery

**Found by:** an independent tester, a model. It is a regression of [bug-recovery-names-healthy-receivers.md](recovery-names-healthy-receivers.md).
Release 0.2.0 names the receiver only if one of its attempts is retried.

**How it showed:** The survivor's disk preceded the run's start. A receiver was killed under load, during the outage. It had no finding if it
restarted in the outage (2 of 2 runs; 0.2.0: 3 of 3), or 2 s after the recovery (8 of 8; 0.2.0: 2 of 4). The same happened if the disk
had the run's start, but lacked a later `run restart` (1 run). With a disk that had the active run's start, it was `receiver_down`.

**Cause:** `attribute_repeated_registrations` takes each receiver's first registration within 4 s for a repeated one.

**Fix:** That function is removed. A registration is a repeat only if the process says so. See
[bug-recovery-names-healthy-receivers.md](recovery-names-healthy-receivers.md).

**Tests:** `ARestartDuringTheOutageIsFound`, `test_receiver_restart_in_the_outage_before_a_recovery_is_diagnosed`.
