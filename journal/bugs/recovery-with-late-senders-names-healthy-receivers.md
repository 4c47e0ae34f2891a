# After a forced recovery without the senders, `diagnose` named healthy receivers

**Found by:** an independent tester, a model. The fix in [bug-recovery-names-healthy-receivers.md](recovery-names-healthy-receivers.md)
is incomplete. Release 0.2.0 named no receiver, or one with a retry (2 runs each).

**How it showed:** The survivor's disk ended during a run. That run was stopped, and all 4 receivers restarted afterwards. The senders
returned 3 s after a forced recovery. All receivers were `receiver_down` (4 of 4 runs), and none if the senders stayed up.

**Cause:** The stop is restored only when the senders return. The receivers register again before that, while the log has the run as active.
`attribute_repeated_registrations` assumes that a lost registration after a run's start was within that run.

**Fix:** The record `registration_lost` marks a repeat, whatever the state of the run. See
[bug-recovery-names-healthy-receivers.md](recovery-names-healthy-receivers.md).

**Tests:** `ARepeatIsNoRestartIfTheRecoveredLogHasTheStartOfTheRun`, `test_recovery_with_late_senders_names_no_healthy_receiver`.
