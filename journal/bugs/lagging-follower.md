# A follower that lagged by seconds kept its senders

**Found by.** An independent tester, a model.

**Symptom.** With the link from the leader to one follower at 40 to 80% of its load, 887 to 1,283 of 2,000 frames were
dropped, naming a healthy sender.

**Cause.** The follower took any receipt as proof of a working round trip, however long ago it had asked for it.
Receipts wait in the same queue as the log entries, so its test for a lag always passed.

**Fix.** A receipt names its request. The follower adds the age of its oldest open request to each sender's round
trip, which triggers the notice of [bug-slow-replica-path.md](slow-replica-path.md). It keeps serving, because a
sender may reach no other replica. The trigger now saves all 2,000 frames, the slowest after 0.31 s.

**Failed attempts.** A test with `limit_link` passed on the old code at four rates, so the test uses a growing delay
in the simulator.

**Cost.** One field in the receipt.

**Tests.** `ReplicaQueueTest.SendersLeaveAFollowerThatLagsTheLeader` and
`OverdueStatusTest.AFollowerSeesAQueueAlthoughReceiptsKeepArriving`.
