# A restart hides a ring of equal pieces with padding

**Closed in 0.4.0:** the estimate and its tests are deleted, and [a ring is declared](../declared-rings.md).

**Found by:** an independent tester, a model.

**How it showed:** In a farm on one host, the owner of a saved frame was killed. The ring had pieces of 2,000 bytes in slots of
2,048. After a restart of the sender at 40% of the lap, or an absence of the readout for 30% of it, 1 to 8 frames were dropped as
`sender_overflow` at 50 Hz. None were with pieces of 2,048 bytes, without the restart, before e1c98a8, or with release 0.2.0.

**Cause:** `count_previous_pieces` judges the jump at once, while the new `BlockSizeEstimator` still returns 1. The distance is then
no multiple of the padded size, and counts as one piece.

**Tried and rejected:** `RingMonitor` stored the latest jump, and counted it once its distance per frame equalled the padded size.
Neither of the tester's cases dropped a frame then. But a [FIFO pool](fifo-pool-counts-as-ring.md) of 500 such slots, half of
the region, had its saved frame released 751 pieces later despite a restart of the sender. The present code keeps that frame, and
a lost frame is worse than a drop. The protection is accidental: without the restart, the present code releases it too.

**Tests:** Two unit tests
(expected failures).
