# A pool with a FIFO free list counts as a nearly full ring

**Closed in 0.4.0:** the estimate and its tests are deleted, and [a ring is declared](../declared-rings.md).

**Found by:** an independent tester, a model.

**How it showed:** In a farm on one host, the owner of a saved frame was killed. The readout took its blocks from a queue of 999,
of which nearly all were free. The sender released the frame after 750 pieces. After the loss of the receivers' disks it had no
copy and waited for `holders`, against P7. With a LIFO free list it was reconstructed. With a constant header as the first segment
this is new in e1c98a8; without one it is older. Release 0.2.0 loses the frame with any layout.

**Cause:** Such a pool publishes the offsets of a ring until it skips the held block. The header used to hide them.

**Fix:** Not attempted. The readout would have to declare its ring.

**Test:** `test_pool_with_a_fifo_free_list_releases_no_delayed_frame` (expected failure).
