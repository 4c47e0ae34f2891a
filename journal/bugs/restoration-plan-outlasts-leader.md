# A forced recovery never ended after scattered drops

**Found by:** an independent tester, a model.

**How it showed:** With 8,192 unreleased frames and 16,000 spans of outcomes, each leader was replaced after 1 to 3 s.

**Cause:** `settle_range` visited all later frames for each span, and the plan was one step. All frames were also restored before any span, so the history searched a growing list of spans that it could not merge.

**Fix:** The search ends with the range, the holes are filled after each part of the frames, and the plan is computed [on another thread](../sliced-state.md).

**Cost:** None.

**Test:** `LargeRestorationTest.SummaryPlanAndLeaderCopyEachTakeSeveralSteps`, `ForkedLogTest.RestorationKeepsTheHistoryWithinItsLimit`.
