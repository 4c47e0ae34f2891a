# `drain` needed no `--force` during a sender's pause

Found by an independent tester, a model. Three of four receivers were drained, which left 15 Hz for 50
frames/s.

**Cause.** The guard compared with the outcomes of the last second, and an outage has none.

**Fix.** It uses the rate at which the readouts publish, or the leader's last measurement if that is higher.
It waits while the rate or the remaining receivers are unknown.

**Cost.** During a pause of the detector, the guard uses the last rate.

**Tests.** `CommandEvidenceTest.DrainKnowsTheFrameRateDuringASenderOutage` and
`DrainWaitsForTheFrameRateAfterARestart`.
