# One sender with tiny pieces hides overloaded receiver links (partly open)

**Found by:** An independent tester, a model.

**How it showed:** The undeclared links of 6 receivers carried 60% of the load. One of 4 senders had pieces of 64 bytes,
and the others of 100 kB. In 4 of 4 runs, 37 to 100% of the drops named healthy senders. Release 0.2.0 does so too.

**Cause:** `SenderMonitor::is_any_quicker` takes a sender whose pieces arrive far sooner than the slowest one's as proof
that the receivers' links have no queue. Tiny pieces arrive early behind any limit.

**Fix:** A sender is no such proof if the mean size of its held pieces is under a quarter of the median sender's.

The case was repeated at 20 Hz on a busy machine, five times for each build. The `no_bandwidth` drops that named only
some senders were 43, 0, 44, 8 and 0 before, and 1, 0, 0, 0 and 0 after, of about 120 in each run. With both builds, up
to 16 `transfer_timeout` drops in a run listed the senders whose pieces were missing. At 50 and 100 Hz, three runs did not
show the bug. Of 200 `overloaded` seeds from 9910000, the same 11 failed before and after; their senders have equal
mean sizes.

**Cost:** If all senders with large pieces share an overloaded link, and only those with tiny pieces do not, the drops
can name all senders or a receiver instead of that group. This was not measured.

**Still open:** If at least half of the senders have tiny pieces, they still count. Otherwise the overloaded link of the
only large sender would not be named: the reports are the same in both cases.

**Tests:** `SenderWithTinyPiecesDoesNotHideTheOverloadedLinks`, `OnlySenderWithLargePiecesIsNamedIfItIsLate`.
`KnownIssueMajorityWithTinyPiecesHidesTheOverloadedLinks` is an expected failure.
