# After a forced recovery, `diagnose` named healthy receivers as `receiver_down`

**Found by:** an independent tester, a model. It is a regression of
[bug-receiver-crash-hidden-by-scheduler-outage.md](receiver-crash-hidden-by-scheduler-outage.md). Release 0.2.0 does not name them.

**How it showed:** All 8 receivers had restarted before the run, and the survivor's disk preceded that restart. After a forced recovery
during the run, all were `receiver_down`, although they had run throughout it (2 of 2 runs).

**Cause:** The recovered log had only their predecessors, so the running processes registered again. `SymptomReader` counted each such
registration as a restart during the run.

**Fix:** A process knows whether it has had a registration. The flag `is_restart` of `RegisterSender` and `RegisterReceiver` became
`RegistrationKind`, with the same encoding for its two values and a third, `kRepeat`. Such a command records the condition `registration_lost`
before its other records. `diagnose` counts that registration as no restart, and its retries for `decisions_lost`. This also fixes
`sender_down` for a sender that registers again, which 0.2.0 has too.

**Failed attempt:** Commit c251b13 changed no format. It took a receiver's first registration within 4 s of `decisions_lost` for a repeat, if
the run's start was restored. A tester broke that both ways: it [hid a real restart](recovery-hides-receiver-restart.md), and named healthy receivers
[after an archive](archive-after-recovery-names-healthy-receivers.md) or [with late senders](recovery-with-late-senders-names-healthy-receivers.md).
It had also inverted the expectation of the expected failure.

**Rejected:**

- Forgetting all registrations at `decisions_lost` hides each receiver's next restart, however late.
- `ReceiverRegistered` and `SenderRegistered` have no unused field, and a new one would make the stored files of version 3 unreadable.

**Cost and limits:** One new enum value in protocol 4 and the log, and one in ledger format 3. Stored data opens as before, but a repeat
that an earlier build has recorded counts as a restart. A restart whose own registration is among the lost decisions
has only the finding `decisions_lost`: no record shows whether a run was active then. Release 0.2.0 names such a sender.

**Tests:** `RecoveryDiagnosisTest`, `test_recovery_diagnosis.py`. `ARepeatIsNoRestartIfTheRecoveredLogHasTheStartOfTheRun` has the records
and the expectation of the former expected failure, with the new record.
