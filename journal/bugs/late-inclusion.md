# An inclusion after an outage began far ahead

Found by an independent tester, a model. `run restart --include` began 10 to 25 s ahead instead of 0.6 s.

**Cause.** The frame rate was the backlog divided by the time since the leader had heard of it.

**Fix.** The rate comes from the frames' times of publication, and the command waits until the senders'
backlog is reported.

**Cost.** None.

**Tests.** `CommandEvidenceTest.BacklogDoesNotPostponeAnInclusion`.
