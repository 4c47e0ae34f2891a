# A slow path to one replica dropped frames

**Found by.** An independent tester, a model.

**Symptom.** With the senders' path to one follower limited to 50 kbit/s, up to 45% of the frames were dropped as
`missing_piece`. Cutting that replica off dropped none.

**Cause.** A sender left its replica only after a gap between two batches. A queue delays the statuses, and leaves no
gap.

**Fix.** The replica already gets the timestamp of the batch that each status answers. When that is older than the
sender timeout, it sends `StatusOverdue`, and the sender looks for another replica while it keeps following this one.
The notice is only advice, because every path may be slow. The same trigger now saves all 7,140 frames, the slowest
after 0.22 s.

**Cost.** No message in normal operation. Each return to a preferred replica that is still slow delays some frames by
about 0.2 s; the interval doubles up to a minute. A sender whose paths are all slow changes its replica up to twice a
second.

**Tests.** `test_slow_replica_paths.py`, `ReplicaQueueTest.SendersLeaveAFollowerThatTheyReachLate`,
`SlowReplicaTest.*` and `OverdueStatusTest.*`.
