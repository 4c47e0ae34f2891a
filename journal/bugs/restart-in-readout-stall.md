# A restart while most readouts stalled put its boundary in the past (partly open)

Found by an independent tester, a model. With 3 of 5 readouts paused for 0.6 s, `run restart --include` dropped 8 frames.

**Cause.** [The readouts that still publish](restart-repeats-skipped-ids.md) set the position only if they are at least half.

**Fix.** A restart that excludes nobody waits until the others resume, or have stalled for 1.7 s.

**Open.** It does not wait if it also excludes a sender; no test shows that. A stall of all readouts is covered since:
`InclusionBeginsAboveTheFramesOfAStallOfAllReadouts`.

**Test.** `CommandEvidenceTest.RestartWaitsWhileMostReadoutsStall`.
