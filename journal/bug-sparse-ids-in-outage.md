# Open: a stop omits sparse ids that were published in an outage of all senders

**Found by:** an independent tester, a model. Release 0.2.0 has it too.

**How it shows:** With ids at steps of 2,000, all senders are down for the last 100 frames. The run ends at 198,001 instead of
398,001, so these dropped frames are not in its `total`. A provisional end stays there too.

**Cause, by reading:** Each expired id is a drop of its own after a gap of over 1,024, which `RunBoundaries::find_position` takes
for a stray. A sender's `is_latest_piece_isolated` ignores the usual gap too.

**Not fixed:** No attempt was made. The usual gap would have to count for drops, without letting one readout's ids set the end.

**Tests**, expected to fail: `KnownIssueStopOmitsSparseIdsOfAnOutage` and `KnownIssueProvisionalEndOmitsSparseIdsOfAnOutage`.
