# Thousands of refetched frames saturated their receiver (open for its new frames)

**Found by:** An independent tester, a model.

**How it showed:** The only receiver lost a buffer with thousands of frames of two pieces, and a new run then sent 20 frames a second. The receiver used a
whole core, and fetched 4 to 9 frames a second.

**Cause:** Each report and each round of grants was quadratic in the open attempts. It searched for each attempt's slot and group, and for the latest input
of all earlier groups.

**Fix:** The searches are logarithmic, and one pass carries each sender's input time. No decision changes: 12 `overloaded` seeds give the same figures.

| Lost frames | Before: new frames dropped, of about 300 | After | Old frames delivered after 17 s |
|---|---|---|---|
| 3,000 of 0.3 MB | 49 | 0 | All |
| 1,500 of 2 MB | All | 25 | All |
| 3,000 of 2 MB | All | 247 | All; before, 67 to 77 |

The new figures are of one run each, with all nodes on four CPUs of a busy machine.

**Open:** A connection carries its pieces in order, and all refetches begin at once, so a new frame waits for them. The leader would have to pace them, which
was not attempted. While a sender stalls, the search for its latest input is still quadratic.

**Tests:** `GrantSchedulerTest.CostOfAReportIsLinearInTheOpenFrames`. `KnownIssueNewFrameIsDueOnlyAfterAllRefetchedOnes` is expected to fail.
