# A receiver with short stalls lost its share

**Found by.** An independent tester, a model.

**Symptom.** A receiver that was paused for 200 ms of every 250 saved 539 frames for a share of 750. In the simulator,
one stall of 230 ms per second left it 548.

**Cause.** A revocation doubles the receiver's timeout, but the next timely save undid that. So every stall cost a
revocation, a backoff and the turns in it.

**Fix.** If a receiver falls silent again within a balance window after a timely save, its timeout stays raised for
one window.

**Failed attempts.** Keeping the timeout after every silent revocation also passed those tests, but slowed the
detection of faults on receivers that had failed only once.

**Cost.** For that minute, a real failure of that receiver shows after up to 240 ms instead of 60.

**Tests.** `SlowReceiverTest.HostThatRunsAFifthOfTheTimeKeepsItsShare` and
`SlowReceiverTest.HostThatStallsOnceASecondKeepsItsShare`.
