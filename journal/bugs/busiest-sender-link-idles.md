# Open: the busiest of several overloaded sender links saves 93% of its capacity

**Found by:** The [history check of release 0.4.0](../history-check-0.4.md#findings), in 2 of 18 runs. P9 promises 95%.

**Cause:** Not found. In the later run, no link was busy for over 94% of the time.

**Fix:** None.

**Test:** None. The miss is smaller than the effect of a busy machine on a real cluster.
