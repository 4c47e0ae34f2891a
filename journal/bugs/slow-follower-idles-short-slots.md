# One slow follower delayed every view of receivers with short slots

**Found by:** A test of the change that sends views from one replica from 750 Hz. No release had it.

**How it showed:** 6 receivers with 3 slots and 5 ms of work, at 909 Hz. With 25 ms of delay between one follower and the receivers, two runs
dropped 1,245 and 1,257 of 9,091 frames as `no_credit`. Before the change, none was dropped.

**Cause:** A follower stays a receiver's only source while its views are less than `replica_timeout` late. Those slots last for 15 ms, so they were idle most of the time.

**Fix:** Without frame groups, the filter applies only if that timeout costs a receiver at most 1% of its slots. The wide shape loses 0.2%.

**Still open with groups,** where the filter is as in 0.4.0: at 2 kHz, 6 receivers with 8 slots dropped 1,266 to 1,500 of 16,000 frames, before and after this change.
The rule of 1% would disable the filter in the shapes that need it. The filter should compare the lateness of the preferred follower's echoes with its own.

**Tests:** `EveryReplicaSendsEveryViewIfSlotsAreReusedWithinAViewsDelay`, and the expected failure `KnownIssueOneFollowerSendsTheViewsOfShortSlotsWithFrameGroups`.
