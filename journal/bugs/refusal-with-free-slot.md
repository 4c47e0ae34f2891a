# Three simulator seeds with an avoidable or mislabelled drop

**Found by.** The simulator, in seeds 6,032,417, 5,096,209 and 5,102,799 of release 0.2.0.

**Symptom.** Two frames were refused beside a free slot, and one was dropped as `no_bandwidth` without any overload.

**Cause.** In the first seed, one log entry both assigned a frame and revoked it. No slot of the receiver changed, so
it kept its new credit to itself until its next heartbeat. In the second, the leader was 45 ms from the other nodes,
and refused a frame while the credit of a revoked attempt was on its way. In the third, attempts expired on a broken
path, which looks like an overload. The old leader knew that nothing was saved at all, and its successor did not.

**Fix.** A receiver reports whenever a view raises its credit. A refusal waits for the credit of a revoked attempt. A
new leader inherits the time since the last save.

**Cost.** After a revocation in a full farm, a refusal can come one `credit_wait` later.

**Tests.** `ReceiverTest.ReportsTheCreditOfAnAssignmentThatTheSameViewRevokes`,
`StaleEstimateTest.AFrameWaitsForTheCreditOfARevokedAttempt` and
`DropAttributionTest.ABrokenPathIsNoOverloadAfterAFailover`.
