# One sender with tiny pieces hides overloaded receiver links

**Closed in 0.4.0:** see [drop attribution](../drop-attribution.md).
Tested by `SenderWithTinyPiecesDoesNotHideTheOverloadedLinks`. What follows is the earlier state.

**Found by:** An independent tester, a model.

**How it showed:** The undeclared links of 6 receivers carried 60% of the load. One of 4 senders had pieces of 64 bytes,
and the others of 100 kB. In 4 of 4 runs, 37 to 100% of the drops named healthy senders. Release 0.2.0 does so too.

**Cause:** `SenderMonitor::is_any_quicker` takes a sender whose pieces arrive far sooner than the slowest one's as proof
that the receivers' links have no queue. Tiny pieces arrive early behind any limit.

**Failed attempt:** A sender was no such proof if the mean size of its held pieces was under a quarter of the median sender's.
In five runs of each build, the drops that named only some senders fell from 43, 0, 44, 8 and 0 to 1, 0, 0, 0 and 0. But
another tester, a model, overloaded the links of the senders with large pieces instead, and every drop then named a healthy
node, in 7 of 7 runs. The reports are the same in both cases, so the change was undone.

**Tests:** Two unit tests were
expected failures. `OnlySenderWithLargePiecesIsNamedIfItIsLate` covers the other case.

**Superseded** by [drop attribution](../drop-attribution.md), which also replaced these tests.
