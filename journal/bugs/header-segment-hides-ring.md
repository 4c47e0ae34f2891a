# A ring with a constant first segment is never nearly full

**Closed in 0.4.0:** the estimate and its tests are deleted, and [a ring is declared](../declared-rings.md).

**Found by:** an independent tester, a model.

**How it showed:** All receivers shared one host, and the owner of a saved frame was killed. The ring of the readout filled
its whole buffer, and each piece began with the same header segment. The sender kept the delayed frame until the ring
overflowed, which dropped one frame, in 2 of 2 runs. Two half rings that are used alternately did the same. A plain ring
dropped none, and neither layout dropped any with release 0.2.0.

**Cause:** `RingMonitor` sees only the offset of the first segment. Each one that is not above the previous counts as a
wrap, and after two wraps `is_nearly_full` takes the readout for an allocator.

**Fix:** A segment at the same index and offset as in the previous piece gives neither the offset nor any of the size. The
size matters too: a large constant trailer counted once per piece, and released a delayed frame in a nearly empty buffer.
`RoundRobinDetector` follows each ring of a round-robin readout, and requires it to be contiguous except for one wrap.

Rejected on paper: the largest segment alternates between the rings of a readout with one ring per segment, and allowing more
wraps takes allocators for rings, which loses saved frames.

**Cost:** One copy of the segment list per piece, and at most 24 KiB per sender. An allocator with a constant header now has
the [open issues](one-host-blocks-ring.md) of one without.

**Open:** These still drop the frames of one overflow: rings that are used in another order, fill at different rates or
together take under three quarters of the region; half-empty slots behind a constant header whose offset is not on their grid;
and a delayed frame in the incomplete first round that a sender sees.
Forgiving that first wrap would forgive one of an allocator too.

**Tests:** `test_nearly_full_ring_with_a_header_segment_releases_a_delayed_frame`, `test_shared_segments_do_not_fill_a_ring`;
`WarnsAtThreeQuartersOfRoundRobinRings` and `TakesNoReusedSpaceForRoundRobinRings` in `ring_monitor_test.cpp`.
