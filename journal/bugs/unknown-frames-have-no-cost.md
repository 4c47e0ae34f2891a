# Open: the live page is green although saved frames are `unknown`

**Found by:** An independent tester, a model, in 2 of 2 runs.

**How it shows:** A receiver with 7 unreconstructed frames and one sender were destroyed, and a recovery was forced. `run report` had 7 `unknown` frames, and
`TfbFramesNotReconstructed` fired. The page stayed green, and the finding `decisions_lost` had an `unreconstructed_count` of 0. Without the recovery, those frames
are `lost`, and the page is red.

**Cause:** `recorded_symptoms.cpp` and the page count only failed and lost frames.

**Fix:** None.

**Test:** `KnownIssueSavedFramesWithAnUnknownResultHaveNoCost` is an expected failure.
