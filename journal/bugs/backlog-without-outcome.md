# Part of a large backlog got no outcome

Found by an independent tester, a model. A sender returned with 20,000 pieces, and only 16,384 got an outcome.

**Cause.** The leader tracks a bounded number of frames per sender and ignored the rest. A sender repeated its
pieces only for a new leader.

**Fix.** A sender repeats its overdue pieces every 0.3 s. Expired and new frames have separate bounds, so the
backlog displaces no new frame.

**Cost.** None without overdue pieces.

**Tests.** `BacklogTest.OverduePiecesAreReportedAgain` and
`FullTablesTest.BacklogThatFillsTheTrackerDisplacesNoNewFrame`.
