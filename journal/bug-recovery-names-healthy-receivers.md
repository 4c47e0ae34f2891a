# After a forced recovery, `diagnose` names healthy receivers as `receiver_down` (open)

**Found by:** an independent tester, a model. It is a regression of
[bug-receiver-crash-hidden-by-scheduler-outage.md](bug-receiver-crash-hidden-by-scheduler-outage.md). Release 0.2.0 does not name them.

**How it showed:** All 8 receivers had restarted before the run, and the survivor's disk preceded that restart. After a forced recovery
during the run, all were `receiver_down`, although they had run throughout it (2 of 2 runs).

**Cause:** The recovered log has only their predecessors, so the running processes register again. `SymptomReader` counts each such
registration as a restart during the run.

**Fix:** Not attempted.

**Test:** `diagnosis_test.cpp`: `KnownIssueRegistrationAfterARecoveryCountsAsAReceiverRestart`, a strict expected failure.
