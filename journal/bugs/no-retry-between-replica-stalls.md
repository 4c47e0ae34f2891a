# A silent receiver's frame got no retry between stalls of the replicas

**Found by.** An independent tester, a model.

**Symptom.** While the replicas kept stalling for over 0.2 s, the frames of a paused receiver expired in their first attempt.

**Cause.** Each stall restarted the attempts' timeouts, because the reports may wait in the leader's queue.

**Fix.** An attempt's lag is the sum of the times in which the leader ran. Only in the first `batch_period` after a stall is it that time alone.

**Failed attempt.** Excusing only the first stall after an attempt's due time revoked a healthy attempt whose report was queued behind two stalls:
`ReceiversWhoseReportsAreQueuedBehindTwoStallsKeepTheirAttempts`.

**Test.** `FrameOfASilentReceiverIsRetriedBetweenStalls`.
