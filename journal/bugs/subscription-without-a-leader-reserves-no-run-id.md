# A late receiver that subscribes without a leader reserves no run id

**Closed in 0.4.0:** see [claims and verdicts](../copy-claims.md).
Tested by `ReleasedFrameOfALostRunIsRecordedAndReservesTheRunId`. What follows is the earlier state.

**Found by:** an independent tester, a model.

**How it showed:** A loss was already recorded, and a receiver with a frame of a lost run returned while replicas restarted.
`run start` reused id 1, and workers got key (1, 8) twice with different bytes. If the log had the run, its final report had 0
frames although frame 8 was delivered.

**Cause:** A replica proposed `list_lost_runs` only if it was the leader at the subscription.

**Fix:** Each leader term begins with those commands for all subscribed receivers. It omits the frames that the outcome history
still has as saved. An election can nevertheless raise an end, also to a recorded stray that the history has forgotten:
[an open regression](election-changes-final-report.md).

That alone failed when all replicas restarted: a follower's view orphaned the frame before the receiver connected to the leader.
[Orphaned frames now reserve their run id](orphaned-frames-reserve-no-run-id.md) too.

**Open:** In that order, the run's end is still not raised. A receiver stores one position for all its orphaned frames, so a
frame cannot be attributed safely to a run whose id was reused; this was not attempted. By the code, the id is not reserved either
if a worker releases the frame before the receiver reaches a leader.

**Test:** `SubscriptionBeforeAnElectionReservesItsLostRunId`, and an expected failure.
