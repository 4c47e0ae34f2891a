# After `ledger archive`, `diagnose` omits a receiver's crash during an outage of the schedulers (open)

**Found by:** an independent tester, a model. The fix in [bug-receiver-crash-hidden-by-scheduler-outage.md](bug-receiver-crash-hidden-by-scheduler-outage.md)
is incomplete. Release 0.2.0 names the receiver.

**How it showed:** All replicas had archived run 1. A receiver was killed during an isolation of the schedulers of 0.5 s, and restarted
2.5 s later. It had no finding (2 of 2 runs).

**Cause:** Its first registration is archived, so `SymptomReader` takes the restart for the registration of a new receiver.

**Fix:** Not attempted.

**Test:** `diagnosis_test.cpp`: `KnownIssueArchiveHidesAReceiverRestart`, a strict expected failure.
