# One piece at a high offset counts as a nearly full ring (open)

**Found by:** an independent tester, a model.

**How it showed:** All receivers shared one host, and the owner of a saved frame was killed. The readout, which polled at
every frame, put one piece at 80% of its region, as an allocator with a second pool does. With at most 3 of 20,000 blocks in
use, the sender released the delayed frame. The loss of the disks of that host then destroyed every copy, in 2 of 2 runs,
against P7. Without that piece the frame was reconstructed. Release 0.2.0 loses it too.

**Cause:** `RingMonitor::add_piece` adds any forward jump to `passed_bytes`, so a single one reaches three quarters of the
region.

**Fix:** Not attempted. The readout would have to declare its ring, or a single jump could count for less.

**Test:** `test_one_piece_at_a_high_offset_releases_no_delayed_frame` (expected failure).
