# A large `stall_timeout_ms` made senders flap

**Found by.** An independent tester, a model.

**Symptom.** With `stall_timeout_ms = 1000`, 6 to 11 of 12 idle senders were up, and no run started.

**Cause.** A sender derived the period of its empty statuses from that key, and the leader derived its timeout from
others.

**Fix.** `Timing` has both, and the period is at most a quarter of the timeout. The time after which a status is late
during a run now also covers a long `batch_period_ms`.

**Cost.** None at the defaults.

**Tests.** `SlowReplicaTest.AnIdleSenderReportsWithinTheLeadersTimeoutAtAnyStallTimeout`.
