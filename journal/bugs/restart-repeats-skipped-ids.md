# A restart during a stall of a readout began below decided ids

**Found by:** An independent tester, a model.

**How it showed:** With one of two readouts paused for 1 s, `run restart` began 90 ids back, and nine skipped ids got a
second outcome.

**Cause:** The position was the lower median of the readouts' latest ids, which was the stalled one's. Only stalled
senders were left out.

**Fix:** If at least half of the run's readouts are publishing, their position counts too.

**Cost:** If more than half of the readouts stall, the position is still theirs.

**Tests:** `ReadoutStallTest.RestartBeginsAboveTheIdsThatTheOtherReadoutHasSkipped`.
