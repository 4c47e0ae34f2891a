# One slow follower delayed every view of receivers with short slots

**Found by:** A test of the change that sends views from one replica from 750 Hz. No release had it.

**How it showed:** 6 receivers with 3 slots and 5 ms of work, at 909 Hz. With 25 ms of delay between one follower and the receivers, two runs
dropped 1,245 and 1,257 of 9,091 frames as `no_credit`. Before the change, none was dropped.

**Cause:** A follower stays a receiver's only source while its views are less than `replica_timeout` late. Those slots last for 15 ms, so they were idle most of the time.

**Fix:** Without frame groups, the filter applies only if that timeout costs a receiver at most 1% of its slots. The wide shape loses 0.2%.

**With groups,** where the filter was as in 0.4.0, the rule of 1% would disable it in the shapes that need it. Each replica already measures its round trip
to a receiver, so it now states in its views whether half of that idles over 10% of the slots. The others ignore the echoes of such views.
A comparison of arrival times at the receiver was considered: it needs copies from a second replica, and their positions differ for one change.

At 2 kHz, 6 receivers with 8 slots and a follower 25 ms away dropped 1,479 of 16,000 frames before, and none in two runs after; the median latency fell from 204 to 6 ms.
The cost: if all replicas are that far from a receiver, all send its views.

**Tests:** `EveryReplicaSendsEveryViewIfSlotsAreReusedWithinAViewsDelay`, `TheNextReplicaSendsViewsTooWhileAFollowerStatesASlowPath` and
`ViewStatesASlowPathWhileItsDelayIdlesTheReceiversSlots`.
