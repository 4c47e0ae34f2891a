# A sender's backlog blocked new frames, and a stop cut it off the run

**Found by:** an independent tester, a model.

**How it showed:** After a long outage of the senders, no new frame was saved. After a stop, the final report lacked over half of the frames.

**Cause:** The first status had every recovered piece, and was rejected above 4 MiB. New pieces then waited behind the repeated backlog. A smaller status was accepted, but the leader ignored most of it and took it for complete. A stop also waited for a backlog only until the drop age.

**Fix:** Overdue pieces have [their own queue](../bounded-messages.md), which follows the drops. A stop waits while it is being reported.

**Cost:** A stop takes as long as the report of the backlog.

**Test:** `BacklogTest.NewPieceGoesAheadOfABacklogThatFollowsTheLeadersDrops`, `RunTest.StopWaitsUntilTheSendersHaveReportedTheirBacklog`.
