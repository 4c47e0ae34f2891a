# Several medium stalls of all replicas drop frames and name healthy senders (open)

**Found by:** An independent tester, a model.

**How it showed:** All replicas were paused three times for 0.7 s, with 4 ms in between. In 5 of 5 runs, 33 to 64 of 900
frames were dropped, and named senders. Release 0.2.0 dropped none. With gaps of 10 ms no sender was named, and with 2
ms release 0.2.0 fails too.

**Cause:** Of the names: only the longest stall counts as the leader's, not their sum. Why release 0.2.0 saves the
frames is unknown.

**Fix:** Not attempted.

**Cost:** None.

**Tests:** `KnownIssueDropAfterSeveralMediumStallsNamesASender` is an expected failure. It shows only the wrong reason.
