# A shared segment fills a ring if its index varies

**Closed in 0.4.0:** the estimate and its tests are deleted, and [a ring is declared](../declared-rings.md).

**Found by:** an independent tester, a model.

**How it showed:** In a farm on one host, the owner of a saved frame was killed. Each piece had one or two small segments and a
constant trailer of 10,000 bytes. The sender released the frame with 2% of the region used. After the loss of the receivers' disks
it had no copy, against P7. With the trailer at a fixed index it was reconstructed. This precedes e1c98a8, and release 0.2.0 loses
the frame too.

**Cause:** `locate_payload` compares a segment only with the one at the same index of the previous piece.

**Fix:** A segment adds nothing to the size if the previous piece has a non-empty one at its offset, at any index. In the tester's
case the sender released the frame after 305 pieces before the fix, and kept it to the end, 1,179 pieces, after it.

The segment that gives the offset is chosen as before and always counts. So the offsets and wraps are unchanged, and no size
grows. Rejected on paper: ignoring a moved segment for the offset too removes wraps that reveal an allocator.

**Cost:** One sort of the segment addresses per piece, one binary search per segment, and 8 KiB per sender at most. Not measured.

**Open:** A shared segment that the previous piece lacks, such as a trailer of every second piece, counts each time. A fix needs an
index of the segments of older pieces.

**Tests:** `test_shared_segment_with_a_varying_index_does_not_fill_a_ring`;
`test_segment_of_every_second_piece_does_not_fill_a_ring` (expected failure).
