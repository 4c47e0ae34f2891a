# A ring with a constant first segment is never nearly full (open)

**Found by:** an independent tester, a model.

**How it showed:** All receivers shared one host, and the owner of a saved frame was killed. The ring of the readout filled
its whole buffer, and each piece began with the same header segment. The sender kept the delayed frame until the ring
overflowed, which dropped one frame, in 2 of 2 runs. Two half rings that are used alternately did the same. A plain ring
dropped none, and neither layout dropped any with release 0.2.0.

**Cause:** `RingMonitor` sees only the offset of the first segment. Each one that is not above the previous counts as a
wrap, and after two wraps `is_nearly_full` takes the readout for an allocator.

**Fix:** Not attempted. The readout would have to declare its ring.

**Test:** `test_nearly_full_ring_with_a_header_segment_releases_a_delayed_frame` (expected failure).
