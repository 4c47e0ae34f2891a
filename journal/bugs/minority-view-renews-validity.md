# A receiver that was cut off with one replica stopped marking its frames

**Found by:** An independent tester, a model, in [the fix of the plain partition](cut-off-receiver-delivers-unmarked.md).

**How it showed:** A receiver lost two replicas, and 9 s later the third was cut off with it. After `tfb retire`, its worker got 3 or 4 frames
a second time without a mark, in 5 of 5 runs. So it did in 2 of 3 if both were cut off at once, and their connection was reset.

**Cause:** One newer view from a minority made the receiver renew its validity for good. After a reset, that view was the replica's old position.

**Fix:** Without a majority connected, a newer view grants one lease of 3 s, and the reply to a subscription grants none. That also holds for a
receiver that starts with only a minority in reach.

**Cost:** A receiver that reaches only a minority marks the frames that are acquired over 3 s after its latest decision.

**Tests:** `ViewValidityTest.NewerViewOfAMinorityRenewsItOnce` and `ReplyOfAMinorityToASubscriptionDoesNotRenewIt`.
