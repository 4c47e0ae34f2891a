# After an election, three strays set a run's end

**Closed in 0.4.0:** see [the run bounds](../run-bounds.md). Fifteen strays in a row [still move the end](real-ids-and-strays-at-a-run-end.md).
Tested by `TrailingStraysDoNotMoveTheEndWhileTwoRecentIdsAreReal`. What follows is the earlier state.

**Found by:** an independent tester, a model. Release 0.2.0 has it too.

**How it showed:** After frame 199, all readouts published the ids 1,000,000, 2,000,000 and 3,000,000 and paused. The leader was
killed. `run stop` then reported 2,999,798 drops. `run restart --exclude` began the next run at 3,000,001, so none of the next
300 frames was saved. Nine strays need no election.

**Cause:** The usual gap comes from the median of the last 16 steps between ids. A new leader's `ReadoutPosition` has only the
ids above the settled ones, here the strays.

**Fix:** The last 17 settled ids precede the recorded ones in that median, so a new leader estimates the gap as its predecessor
did. No format changes.

**Cost:** If consecutive ids become sparse, the new step is usual only after nine frames, now also after an election.

**Still open:** Nine or more trailing strays are the majority of the steps, with or without an election. They look like a change
to sparse ids, so a longer window would put more real frames outside the run. It was not tried.

**Tests:** `StrayIdTest.TrailingStraysDoNotMoveTheEndAfterAnElection` and `TrailingStraysDoNotMoveTheBoundaryAfterAnElection`.
