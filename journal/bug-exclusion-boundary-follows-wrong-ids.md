# Open: in a pause, the excluded readout's ids move the boundary

**Found by:** an independent tester, a model.

**How it shows:** One readout runs ahead while the detector pauses, and its sender is excluded. The next 15 real frames lie
below the boundary and are lost. If the other readouts have published nothing in the run yet, as many are lost as there were
wrong ids: 600 in the tester's run.

**Cause:** `RunBoundaries::find_position` follows dropped ids that leave no gap, up to 16 ids beyond the readouts that remain.
Without a position of those readouts, it has no limit.

**Not fixed:** The allowance is for readouts that lag or only overflow. Earlier versions without it
[failed in the simulator](bug-stray-sets-boundary.md). No further attempt was made.

**Tests**, expected to fail: `KnownIssueExclusionInAPauseSkipsIdsOfAReadoutThatRanAhead` and
`KnownIssueWrongIdsBeforeTheFirstFrameSetTheBoundary`.
