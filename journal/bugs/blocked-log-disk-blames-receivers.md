# With blocked log disks on a majority, drops blamed the receivers

**Found by.** An independent tester, a model.

**Symptom.** Writes blocked for 6 s on both followers' disks, or on the only replica's. `status` had `has_majority`, and `diagnose` found
nothing. Afterwards the ledger had `no_credit` and `transfer_timeout` beside empty receivers, although the readouts had got
`scheduler_unavailable` for most of those frames.

**Cause.** `run_leader_tasks` judges the quorum by heartbeats, never by commit progress. The leader goes on deciding in its uncommitted
state, where its assignments use up all credit, and commits those drops later.

**Fix.** Each replica states whether a log write has been pending for half of the frame deadline, plus twice the duration of its previous
write. A leader without a quorum of other replicas abandons its term: it serves nothing, and the decisions that it has not submitted are
discarded. When a quorum can write again, a new term begins.

It keeps Raft's leadership meanwhile. A step-down would start elections that cannot commit, and after 60 of them a recovery; the library
also lets no only voter step down. The second term of the timeout keeps a disk that is always slow from ending every term.

**Cost.** A stall of a majority's disks for over 1.15 s costs an election.

**Shorter stalls.** The leader records when its log has committed nothing for 200 ms. That time is no wait for credit, and a frame that
loses most of its time to it is `scheduler_unavailable`. With disks that always take over 200 ms, a full farm refuses frames later.

**Tests.** `BlockedQuorumTest`, `BlockedDiskTest`, and `test_only_replica_reports_no_majority_while_its_disk_is_blocked`.
`DropAttributionTest` has `FramesAreNotRefusedWhileABlockedLogHoldsTheCredit` and `FramesThatExpireBecauseOfABlockedLogNameNoNode`.
