# After an election, a run whose boundary lay below void drops could not stop

**Found by:** an independent tester, a model. Release 0.2.0 does not have it.

**How it showed:** One readout published 100 to 399 alone, the leader restarted, and that sender was excluded at id 100. The others
went on at 400. The 300 ids got no outcome in the new run, so `run stop --wait` timed out until the next election.

**Cause:** A new leader takes the ids with an outcome as settled. `FrameTracker::settled_end_` stayed above the boundary, although
the drops beyond it were void, so the search for gaps never saw those ids.

**Fix:** A continuation lowers it to the boundary.

**Cost:** None.

**Tests:** `RunBoundaryTest.RunStopsIfANewLeaderHasVoidedDropsThatNoReadoutRepeats`, and
`DropsPrecedeTheBoundaryAlthoughRestartedSendersKnowNoPiece` for the tester's other trigger.
