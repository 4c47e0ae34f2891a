# Retries went from one distant receiver to the next

**Found by.** An independent tester, a model.

**Symptom.** With a third of 300 receivers 280 ms from the schedulers, 11 to 19 of 8,000 frames were dropped. One of
them had four attempts on four distant receivers, the first three revoked after about 540 ms.

**Cause.** A revoked turn stays due, so the distant receivers collected at the head of the turn queue and filled the
lookahead. A retry then took the earliest turn, although it should avoid that receiver. A late save also cleared a
receiver's failures.

**Fix.** A retry searches past the lookahead for a receiver that it need not avoid. It also avoids one whose latest
saved attempt lagged, whose latest probe was answered late, or that reports a stalled attempt. Every replica sees the
probes, so a new leader knows those receivers too.

**Failed attempts.** Without the test for a stalled attempt, a receiver whose slow disk had just recovered got a retry
on top of its late saves, and seed 33,492 reported a burst.

**Cost.** A retry may visit every receiver with credit, if all are to be avoided.

**Tests.** `SlowReceiverTest.DistantThirdOfTheFarmCostsNoFrame` and
`RetryTest.ARetryAvoidsAReceiverWithAStalledAttempt`.
