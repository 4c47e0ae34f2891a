# A restart during a readout's stall put its boundary in the past

Found by an independent tester, a model. With one of two readouts paused for 1 s, `run restart --include` dropped 63
healthy frames, and a plain restart gave 9 skipped ids an outcome in both runs.

**Cause.** The boundary follows the latest id of most readouts. That is stale if half of them stall while their senders
still report.

**Fix.** A restart that excludes nobody waits until those readouts resume, or have stalled for 1.7 s.

**Open.** It does not wait if it also excludes a sender, or if all readouts stall, which looks like a pause of the detector.

**Test.** `CommandEvidenceTest.InclusionWaitsWhileHalfOfTheReadoutsStall`.
