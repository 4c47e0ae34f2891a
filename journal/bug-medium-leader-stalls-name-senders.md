# Several medium stalls of all replicas drop frames and name healthy senders

**Found by:** An independent tester, a model.

**How it showed:** All replicas were paused three times for 0.7 s, with 4 ms in between. In 5 of 5 runs, 33 to 64 of 900
frames were dropped, and named senders. Release 0.2.0 dropped none. With gaps of 10 ms no sender was named, and with 2
ms release 0.2.0 fails too.

**Cause:** Only the longest stall counted as the leader's, not their sum.

**Fix:** `FarmMonitor` keeps the stalls of one drop age and adds them up, so the drops are `scheduler_unavailable`. The
drops remain: together the stalls exceed the deadline. Why release 0.2.0 saves those frames was not examined.

**Cost:** None.

**Tests:** `DropAfterSeveralMediumStallsNamesNoSender`, `OverlappingStallsCountOnce`.
