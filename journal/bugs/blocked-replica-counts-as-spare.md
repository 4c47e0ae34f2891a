# Open: a replica with a blocked disk counts as a spare

**Found by.** An independent tester, a model.

**Symptom.** Writes blocked on one replica's disk. `tolerated_failure_count` stayed 1, and `diagnose` named no replica. When the
operator stopped a healthy replica, every frame was dropped until it returned.

**Cause.** `describe_replicas` counts every reachable voter, even at a lag of 13,150 entries. `get_members` gives the leader's own lag as 0.

**Fix.** None yet. Try to let each replica report the age of its oldest unfinished log write. The count and `diagnose` can then use
it, as can the [quorum](blocked-log-disk-blames-receivers.md).

**Tests.** `test_follower_with_a_blocked_disk_is_no_spare_replica`, an expected failure.
