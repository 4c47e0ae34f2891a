# After a forced recovery, `diagnose` named healthy receivers as `receiver_down`

**Found by:** an independent tester, a model. It is a regression of
[bug-receiver-crash-hidden-by-scheduler-outage.md](bug-receiver-crash-hidden-by-scheduler-outage.md). Release 0.2.0 does not name them.

**How it showed:** All 8 receivers had restarted before the run, and the survivor's disk preceded that restart. After a forced recovery
during the run, all were `receiver_down`, although they had run throughout it (2 of 2 runs).

**Cause:** The recovered log had only their predecessors, so the running processes registered again. `SymptomReader` counted each such
registration as a restart during the run.

**Fix:** If the run's start follows a `decisions_lost` record, a receiver's first registration within the wait for reconnections
counts for that loss, with its retries. It is still a restart if the log's incarnation has saved a new frame. A recorded
absence or a closed connection names the receiver as before. If the recovered log has the run's start, a lost registration
followed it, so the finding is right and stays.

**Rejected:**

- Forgetting all registrations at `decisions_lost` hides each receiver's next restart, however late.
- A flag in `RegisterReceiver` and `ReceiverRegistered` would be exact, but changes the protocol, the log and the ledger.

**Cost and limits:** One more query per such recovery in the period. A receiver that restarts during the outage before it has the same
records, and gets no finding.

**Open:** A sender that registers again is `sender_down`, by the same code as in 0.2.0. The receivers' rule would hide a sender's
restart during the outage, which 0.2.0 names, so it needs the flag. `test_sender_that_registers_again_is_not_down` is a strict expected failure.

**Tests:** `RecoveryDiagnosisTest`, `test_only_a_receiver_that_restarts_during_the_run_is_down`. The former expected failure had the run's start
before the loss, unlike the tester's ledger. Its records are now the case `ARestartIsFoundIfTheRecoveredLogHasTheStartOfTheRun`.
