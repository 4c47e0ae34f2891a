# The last sender to return from a shared outage was excluded

Found by an independent tester, a model, in the first fixes of run control. All senders were down for 5 s, and
one came back 0.8 s after the others.

**Cause.** An outage of all senders leaves no frame to judge, and the age of its backlog then counted as that
sender's failure.

**Fix.** While most senders are down, the fault counts as shared. No duration begins before that, or before
the leader's term.

**Test.** `ExclusionTest.BacklogOfAnOutageOfAllSendersDoesNotCountAgainstTheLastToReturn`.
