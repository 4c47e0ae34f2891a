# One piece at a high offset counts as a nearly full ring

**Closed in 0.4.0:** the estimate and its tests are deleted, and [a ring is declared](../declared-rings.md).

**Found by:** an independent tester, a model.

**How it showed:** All receivers shared one host, and the owner of a saved frame was killed. The readout, which polled at
every frame, put one piece at 80% of its region, as an allocator with a second pool does. With at most 3 of 20,000 blocks in
use, the sender released the delayed frame. The loss of the disks of that host then destroyed every copy, in 2 of 2 runs,
against P7. Without that piece the frame was reconstructed. Release 0.2.0 loses it too.

**Cause:** `RingMonitor::add_piece` adds any forward jump to `passed_bytes`, so a single one reaches three quarters of the
region.

**Fix:** A piece counts with its size, rounded up to the greatest common divisor of the distances between all offsets of its
producer (`BlockSizeEstimator`). That keeps the padding of slots and of alignment. A jump counts only if it is exactly one such
piece per frame id, as after skipped frames or a restart of the sender. The result is never above the earlier measure, which
still gives the length of a lap.

Rejected on paper: counting only payloads misses a ring of half-empty slots, and limiting a jump to the previous distance
still lets a few pieces of a shuffled free list fill the region.

**Cost:** 32 bytes more per held piece. A ring of which over a quarter is irregular gaps now drops the frames of one overflow.
So does a ring of unequal pieces whose sender restarts during the delay, since it does not see those that it had released. Both publish what an allocator may, so the copy is kept.

**Open:** An allocator with three or more equidistant pools, which has used only one offset of each, publishes exactly what a
ring of that many slots does.

**Tests:** `test_one_piece_at_a_high_offset_releases_no_delayed_frame`; `CountsNoJumpAsFilledSpace`, `IgnoresAShuffledFreeList`
and `CountsUnseenPiecesOfEqualSize` in `ring_monitor_test.cpp`.
