# In a pause, the excluded readout's ids moved the boundary

**Found by:** an independent tester, a model.

**How it showed:** One readout ran ahead while the detector paused, and its sender was excluded. The next 15 real frames lay
below the boundary and were lost. If the other readouts had published nothing in the run yet, as many were lost as there were
wrong ids: 600 in the tester's run.

**Cause:** `RunBoundaries::find_position` followed dropped ids that leave no gap, up to 16 ids beyond the readouts that remain.
Without a position of those readouts, it had no limit.

**Fix:** The allowance is for pieces that are on their way: their senders may have told the readouts of the drop.
`find_drop_limit` gives none if the remaining readouts have stood still for the drop age, or have reported that they have published
nothing. It goes by the time at which their latest ids changed, because a readout that only overflows publishes no piece. Versions
without any allowance had [failed in the simulator](stray-sets-boundary.md).

The first version took any sender without a latest piece for one that has published nothing. An independent tester, a model,
restarted the senders and the leader in a pause, and the boundary fell below 300 real drops. The sender's process must now be older
than the run. The next run then [could not stop](void-drops-block-stop.md) either.

**What remains:** Within 1.7 s of their last frame, or of an election, the remaining readouts
[cannot be told](outcomes-in-two-runs.md) from ones that lag, so the allowance stays.

**Cost:** None in speed or format.

**Tests:** `RunBoundaryTest.ExclusionInAPauseSkipsNoIdOfAReadoutThatRanAhead` and `WrongIdsBeforeTheFirstFrameDoNotSetTheBoundary`.
