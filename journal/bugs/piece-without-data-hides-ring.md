# Pieces without data hide a ring with a header, and round-robin rings

**Closed in 0.4.0:** the estimate and its tests are deleted, and [a ring is declared](../declared-rings.md).

**Found by:** an independent tester, a model.

**How it showed:** In a farm on one host, the owner of a saved frame was killed. If one piece in 100 had only the constant header,
or was empty in a readout with two round-robin rings, the frames of one overflow were dropped. None were without such pieces, or
with release 0.2.0. Before e1c98a8, both layouts always overflowed.

**Cause:** `locate_payload` gives a piece with only shared segments the previous offset, which counts as a wrap. After an empty
piece, `RoundRobinDetector` assigns the next piece to the wrong ring.

**Rejected on paper:** Treating a piece with only shared segments as empty hides the reuse of a block by a LIFO pool. Doing so only
for segments that were already shared still hides the wraps of a [FIFO pool](fifo-pool-counts-as-ring.md) with header-only
pieces. On real processes both pools keep their saved frame, and a lost frame is worse than a drop. The round-robin part was not
attempted.

**Tests:** `test_nearly_full_ring_with_header_only_pieces_releases_a_delayed_frame`, and a unit test
(expected failures).
