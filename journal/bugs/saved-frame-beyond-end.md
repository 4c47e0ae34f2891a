# A run ended below saved frames

Found by an independent tester, a model, and by the simulator's seeds 6,003,033 and 5,091,473. The report's
`total` exceeded the run's ids.

**Cause.** `--last-frame-id` was accepted below saved frames. And a stray id that every sender of a run
publishes is a whole frame, which is saved and delivered; in both seeds, exclusions had left the stray's
sender alone.

**Fix.** Such a `--last-frame-id` is refused. A saved stray must not move the end, or it would add up to 2^64
drops, so the report counts it apart. The simulator's checker had demanded both that the end covers every
saved frame and that it does not exceed the detector's last id, which no end can meet then. It now exempts
saved strays from the first demand only.

**Cost.** A stop whose id the readouts have already passed fails, and must be repeated without it.

**Tests.** `PlannedStopTest.EndBelowASavedFrameIsRefused`, `StrayIdTest.SavedStrayDoesNotMoveTheEnd` and
`SavedStrayDoesNotPreventAStopAtTheLastFrame`, `ReportTest.AFrameSavedBeyondTheEndIsCountedApart`, both
seeds in `ctest`, and the two `RunSeriesTest.SavedStrayOfTheOnlyRemainingSender` tests, which do not depend on a seed.
