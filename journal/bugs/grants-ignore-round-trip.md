# Grants leave the link of a distant receiver idle

**Fixed**: see [path round trips](../path-round-trips.md). **Open:** paths that have grown since the handshakes leave 12% of a link idle until they are measured: `KnownIssueGrantsLeaveALinkIdleUntilItsGrownPathsAreMeasured`. What follows is the state before that fix.

**Found by:** An independent tester, a model.

**How it showed:** Five of eight senders shared an overloaded uplink, and the six receivers had 15 ms of delay. About 70% of the
link's capacity was saved: 623 to 729 drops where 573 are allowed, in 9 of 9 runs, and in release 0.2.0. Without the delay, 9 of 10 runs passed.

**Cause, in part:** The receivers take the losses of many senders for congestion of their own links, and require grants. The grant window
is the measured rate times 8.4 ms, whatever the round trip. With a longer one it holds one piece, and the next is granted when that is
overdue, after 20 ms. The measured rate then never rises. That predicts 37.5 frames per second for this farm, and a trace showed
36 to 39 after the limit had ended.

**Tried:** A build that never requires grants passed in 2 of 6 runs. The others had 602 to 653 drops, two of them with over 160
retries. So the grants are not the only cause, or they prevent another.

**Fix:** None. A window that includes the round trip needs a measurement of it without the queue, and changes every congested link.

**Tests:** `GrantsFillADistantLink` was an expected failure, and `GrantsFillANearbyLink` is its control.
