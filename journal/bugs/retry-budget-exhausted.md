# Failing receivers used up the retry budget

**Found by.** An independent tester, a model.

**Symptom.** The paths to 60 of 120 receivers lost all large packets. After 3 s, 44% of the frames were dropped, most
without a retry, while the other receivers were free.

**Cause.** Handshakes worked, so only an attempt showed the fault, and the longest backoff is shorter than the time
between two turns. Each turn cost one retry, and a save refills a quarter of one. Without a budget, nothing was
revoked.

**Fix.** The budget exists to keep retries from feeding a queue. A frame may now exceed it once its attempt has lagged
by the allowance while later attempts succeed without a queue. Receivers with two failures in a row share only the budget beyond a quarter, so other faults still get their retry at once. A longer backoff would have broken the 5
s in which a healed receiver must have its share again.

**Failed attempts.** Excluding all those receivers below a quarter, and none above, released them together. They got 31
consecutive frames, so no later attempt showed their lag, and those frames waited for up to 625 ms.

**Cost.** With an empty budget, the first retry of a frame comes about 0.4 s later. Failing receivers are tested less
often when they are over a fifth of the farm.

**Tests.** `RetryTest.HalfOfALargeFarmFailsEveryAttempt` and
`RetryTest.ReceiversThatKeepFailingLeaveAReserveOfRetries`.
