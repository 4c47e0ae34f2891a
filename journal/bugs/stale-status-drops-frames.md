# A follower's late status dropped complete frames

Found by an independent tester, a model. A sender and its readout stalled for 0.6 s, and its follower for 0.15 s
as they resumed. Each time, 4 to 13 frames were dropped as `missing_piece` while the sender was sending them.

**Cause.** The sender listed the early attempts as unserved before its readout had caught up. That status waited in
the follower, while the sender reported the pieces through another replica. The leader then took the old status for
the loss of those pieces.

**Fix.** A status has a sequence number, and a replica ignores one that has been overtaken. Nothing is lost by that,
because a sender repeats everything at a new replica. Of the other forwarded messages, a receiver's report already had
a sequence, a discard report is cumulative, and a registration names the incarnation that it replaces.

**Cost.** One more field in each status.

**Test.** `ReplicaEvidenceTest.OvertakenStatusDropsNoFrame`.
