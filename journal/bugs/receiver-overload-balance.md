# A receiver can miss its share when all receivers' links are overloaded (partly open)

**Found by.** CI, in the test of [the goodput](receiver-overload-goodput.md), which had passed this check before.

**Symptom.** With twenty equal, overloaded links, one receiver saved 7 frames for a share of 22.2. P5 allows 10%.

**Cause.** The receiver looked like the quickest, although it had up to seven attempts. Its measured rate was probably far too
high, from bytes that had waited in its sockets. Those attempts expired in its queue, which gave it their turns back.

**Fix.** Once the farm has met a limit, a receiver that has one attempt more than its share of the open ones is chosen last.
That needs no estimate. None of 30 runs beside other load broke P5. Lost packets still cost one receiver a third of its share
of those 10 s, which is within the bound of so short a run.

**Failed attempts.** The bound had no effect until it also applied to the choice of the shortest queue.

**Tests.** `ReceiverLinkOverloadTest.AReceiverWhoseRateIsOverestimatedKeepsItsShare`. In 1 of 120 later runs, three at a time on
four busy cores, a receiver saved 8 frames for a share of 21.7. With four clusters on those cores, 2 of 20 runs missed a share.
`KnownIssueOverloadedReceiverLinksAreUnbalanced` is the expected failure: with frames of 0.6 s on the wire, three simulated seeds had 2, 13 and 12 unbalanced receivers of 20.
