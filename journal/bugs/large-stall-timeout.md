# A large `stall_timeout_ms` made senders flap

**Found by.** An independent tester, a model.

**Symptom.** With `stall_timeout_ms = 1000`, 6 to 11 of 12 idle senders were up, and no run started.

**Cause.** A sender derived the period of its empty statuses from that key, and the leader derived its timeout from
others.

**Fix.** `Timing` has both, and the period is at most a quarter of the timeout. The time after which a status is late
during a run now also covers a long `batch_period_ms`.

Twelve extreme settings of the `[timing]` keys were run on 4 senders and 8 receivers, with one paused receiver. All
saved every frame, except a heartbeat of 29 ms with the election timeout of 30 ms: no leader was elected, nor with 25 ms. A
replica takes a peer for unreachable after half of that timeout, so the cluster file now rejects a longer heartbeat.

**Cost.** None at the defaults. A file with a heartbeat between half and the whole of the election timeout must be corrected.

**Tests.** `SlowReplicaTest.AnIdleSenderReportsWithinTheLeadersTimeoutAtAnyStallTimeout`, and the invalid
files of `cluster_config_test.cpp`.
