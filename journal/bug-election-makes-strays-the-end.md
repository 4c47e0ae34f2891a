# After an election, three strays set a run's end (open)

**Found by:** an independent tester, a model. Release 0.2.0 has it too.

**How it showed:** After frame 199, all readouts published the ids 1,000,000, 2,000,000 and 3,000,000 and paused. The leader was
killed. `run stop` then reported 2,999,798 drops. `run restart --exclude` began the next run at 3,000,001, so none of the next
300 frames was saved. Nine strays need no election.

**Cause:** The usual gap comes from the median of the last 16 steps between ids. A new leader's `ReadoutPosition` has only the
ids above the settled ones, here the strays.

**Tests:** `KnownIssueThreeTrailingStraysMoveTheEndAfterAnElection` and `KnownIssueNineTrailingStraysMoveTheEnd`.
