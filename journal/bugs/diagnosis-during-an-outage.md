# `diagnose` misdated or missed a current outage of the schedulers

**Found by:** an independent tester, a model.

**How it showed:** With no replica answering, `no_majority` was "ACTIVE since" 10 minutes ago, before the cluster existed.
Afterwards, `--until` with a time in that outage had no `no_majority`.

**Cause:** Without a readable record, the time of the last record was 0. And `--until` reads only the records up to its time,
while the drops that show an outage are recorded at its end.

**Fix:** Without a record, the finding starts at the present time, as in 0.2.0.

**Open:** `--until` is unchanged. Reading later records was considered, not built: the ledger dates an outage only by the last
record before it, so the idle hours before an outage would all be reported as an active fault.

**Test:** `test_diagnose_names_a_rack_then_a_sender_then_the_lost_majority`; the expected failure
`test_until_in_an_outage_reports_no_majority`.

**Closed in 0.4.0:** see [stored-operator-facts.md](../stored-operator-facts.md). The test is no longer an expected failure.
