# A short run with sparse ids ended at its first frame

Found by an independent tester, a model, in the first fixes of run control. Ten frames with ids 2,000 apart
counted as strays.

**Cause.** The usual gap was known only after 16 frames.

**Fix.** Four frames give it, or three at equal steps. Fewer [cannot be told from strays](stray-sets-boundary.md).

**Tests.** `StrayIdTest.FewIdsThatAreAllFarApartAreInTheRun` and `RunSeriesTest.ThreeFramesAtEqualFarStepsAreInTheRun`.
