# A receiver that missed a recovery delivered a frame a second time, unmarked

**Found by:** an independent tester, a model, in 3 of 3 runs.

**How it showed:** A receiver was cut off during a forced recovery, which delivered its frames elsewhere, marked. Its own worker then acquired them
without a mark.

**Cause:** The mark was fixed when the offer was made, and an offer outlives the view that justifies it.

**Fix:** The frame buffer has a time from which every acquired frame is marked. The receiver keeps it 3 s ahead while it runs.
After a closed connection has left it without a majority of the replicas, the time stays 1 s ahead of that moment until a view arrives with
a majority connected; [a minority's view](minority-view-renews-validity.md) grants one lease. At first one connection sufficed, which missed a receiver that was cut off together with a follower. The worker compares it with the clock, so a paused receiver's frames are
marked too. A forced recovery waits 3 s for an absent receiver, and an operator has stopped the replicas before that.

| Rejected | Why |
|---|---|
| End the offers, like a job's lease | Workers would idle in every scheduler outage. |
| A lease that the log renews | A command per second for each of 1,400 receivers. |

**Cost:** Frames that are acquired in an outage of all replicas, or from a paused receiver, are marked although they are delivered once.
A frame that the worker has acquired before that time is its first delivery. Clients of earlier releases ignore the field.

**Still open:** A silent partition closes the connections only after 4 to 5 s. A `tfb retire` 3 s after the cut still gave 5 unmarked second deliveries.
Only a lease that the log renews would close that window. `KnownIssueSecondDeliveryIsUnmarkedJustAfterASilentPartition` is an expected failure.

**Tests:** `CutOffOwnerTest`, `ViewValidityTest` and `FrameBufferTest.FrameIsAPossibleRedeliveryIfItIsAcquiredAfterTheRedeliveryTime`.
