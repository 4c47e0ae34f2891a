# A stop omitted sparse ids that were published in an outage of all senders

**Found by:** an independent tester, a model. Release 0.2.0 has it too.

**How it showed:** With ids at steps of 2,000, all senders were down for the last 100 frames. The run ended at 198,001 instead of
398,001, so these dropped frames were not in its `total`. A provisional end stayed there too.

**Cause:** Each expired id is a drop of its own after a gap of over 1,024, which `RunBoundaries::find_position` took
for a stray. A sender's test for a stray ignored the usual gap too.

**Fix:** A drop after a usual gap counts if most readouts have reached it. A new leader takes the usual gap from the history.
For a provisional end, the sender's `ReadoutHistory` follows steps of similar size.

**Cost:** None in speed or format.

**Tests:** `RunBoundaryTest.StopKeepsSparseIdsOfAnOutage`, `NewLeaderKeepsSparseIdsOfAnOutage` and
`SparseIdsOfOneReadoutDoNotMoveTheEnd`; `ProvisionalEndTest.SparseIdsOfTheOutageRaiseIt`.
