# Two adjacent strays moved a boundary

Found by an independent tester, a model, in the first fixes of run control. Every readout published two ids
1,000 ahead and went on normally. An exclusion then took effect 900 frames late.

**Cause.** Any two adjacent frames within 1,024 counted as the readouts' position.

**Fix.** For a boundary, they count only if the readouts have not gone back since.

**Test.** `StrayIdTest.AdjacentStraysThatTheReadoutsHaveLeftDoNotMoveTheBoundary`.
