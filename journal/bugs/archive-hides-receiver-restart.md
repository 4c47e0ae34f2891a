# After `ledger archive`, `diagnose` omitted a receiver's crash during an outage of the schedulers

**Found by:** an independent tester, a model. The fix in [bug-receiver-crash-hidden-by-scheduler-outage.md](receiver-crash-hidden-by-scheduler-outage.md)
was incomplete. Release 0.2.0 names the receiver.

**How it showed:** All replicas had archived run 1. A receiver was killed during an isolation of the schedulers of 0.5 s, and restarted
2.5 s later. It had no finding (2 of 2 runs).

**Cause:** Its first registration was archived, so `SymptomReader` took the restart for the registration of a new receiver. The same
happened if 50,000 condition records had followed that registration.

**Fix:** `diagnose` first reads the receivers' older registrations and retirements, also from `INDEX.names`. That file now keeps
each receiver's latest retirement too, or the return of a retired receiver would count as a restart. If a replica has no
such file, as after a new disk, the query goes to the next.

**Cost and limits:** One more query after an archive. The file's layout is unchanged, and its readers select records by type. If no replica
that answers has the file, the restart stays hidden.

**Tests:** `ArchivedDiagnosisTest`, which replaces the expected failure: that one only erased records, and had no names file.
`test_receiver_restart_is_diagnosed_after_an_archive`.
