# A replica with a blocked disk counted as a spare

**Found by.** An independent tester, a model.

**Symptom.** Writes blocked on one replica's disk. `tolerated_failure_count` stayed 1, and `diagnose` named no replica. When the
operator stopped a healthy replica, every frame was dropped until it returned.

**Cause.** `describe_replicas` counts every reachable voter, even at a lag of 13,150 entries. `get_members` gives the leader's own lag as 0.

**Fix.** Each replica [states a blocked disk](blocked-log-disk-blames-receivers.md). `tolerated_failure_count` and
`tfb_tolerated_replica_failures` omit it, `status` shows `is_disk_blocked`, and `diagnose` has the cause `disk_blocked`.

**Tests.** `test_follower_with_a_blocked_disk_is_no_spare_replica`.
