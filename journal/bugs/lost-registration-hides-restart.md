# `diagnose` omits a restart during a run if a recovery loses its registration

**Closed in 0.4.0:** the process [repeats that it has restarted](../diagnosis-records.md).
Tested by `test_restart_during_a_run_is_diagnosed_after_its_registration_is_lost`. What follows is the earlier state.

**Found by:** an independent tester, a model. It is a regression of
[bug-recovery-names-healthy-receivers.md](recovery-names-healthy-receivers.md), which states it as a limit.

**How it showed:** One replica stopped during a run. A sender and a receiver were killed and restarted, and `diagnose` named both. After a
forced recovery from that replica it named neither, although the run was active throughout (2 of 2 runs). The build before the fix named both,
and release 0.2.0 the sender (2 runs each). With a disk that had the restarts, both were named.

**Cause:** `SymptomReader` takes no registration after `registration_lost` for a restart. The repeat does not say when the lost
registration was made, or whether a run was active then.

**Fix:** Not attempted.

**Test:** `test_recovery_diagnosis.py`: `test_restart_during_a_run_is_diagnosed_after_its_registration_is_lost`, a strict expected failure.
