# After a forced recovery without the senders, `diagnose` names healthy receivers (open)

**Found by:** an independent tester, a model. The fix in [bug-recovery-names-healthy-receivers.md](bug-recovery-names-healthy-receivers.md)
is incomplete. Release 0.2.0 named no receiver, or one with a retry (2 runs each).

**How it showed:** The survivor's disk ended during a run. That run was stopped, and all 4 receivers restarted afterwards. The senders
returned 3 s after a forced recovery. All receivers were `receiver_down` (4 of 4 runs), and none if the senders stayed up.

**Cause:** The stop is restored only when the senders return. The receivers register again before that, while the log has the run as active.
`attribute_repeated_registrations` assumes that a lost registration after a run's start was within that run.

**Fix:** Not attempted.

**Test:** `test_open_diagnosis_bugs.py`: `test_recovery_with_late_senders_names_no_healthy_receiver`, a strict expected failure.
