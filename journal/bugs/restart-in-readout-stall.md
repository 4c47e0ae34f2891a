# A restart while most readouts stalled put its boundary in the past

Found by an independent tester, a model. With 3 of 5 readouts paused for 0.6 s, `run restart --include` dropped 8 frames.

**Cause.** [The readouts that still publish](restart-repeats-skipped-ids.md) set the position only if they are at least half.

**Fix.** A restart that excludes nobody waits until the others resume, or have stalled for 1.7 s.

One that also excludes a sender must not wait, because the exclusion may save the frames that this sender blocks. Its inclusion begins where the
stalled readouts will be once they have caught up: the rate before the stall, times the stall and the usual 0.6 s. The present rate would not
do, because it falls during the stall.

**Cost.** If the stall was a pause of the detector, that inclusion begins up to 1.7 s of frames later. No frame is dropped for that.

**Tests.** `CommandEvidenceTest.RestartWaitsWhileMostReadoutsStall`, `InclusionBeginsAboveTheFramesOfAStallOfAllReadouts` and
`InclusionWithAnExclusionBeginsAboveTheFramesOfAStall`.
