# Open: with blocked log disks on a majority, drops blame the receivers

**Found by.** An independent tester, a model.

**Symptom.** Writes blocked for 6 s on both followers' disks, or on the only replica's. `status` had `has_majority`, and `diagnose` found
nothing. Afterwards the ledger had `no_credit` and `transfer_timeout` beside empty receivers, although the readouts had got
`scheduler_unavailable` for most of those frames.

**Cause.** `run_leader_tasks` judges the quorum by heartbeats, never by commit progress. The leader goes on deciding in its uncommitted
state, where its assignments use up all credit, and commits those drops later.

**Fix.** None yet. Try to count a replica for the quorum only while its log writes complete, so that the leader steps down. The limit
must tolerate a disk that is only slow.

**Tests.** `test_only_replica_reports_no_majority_while_its_disk_is_blocked`, an expected failure. It covers the status, not the drop reasons.
