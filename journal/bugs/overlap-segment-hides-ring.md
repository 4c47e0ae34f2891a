# A segment that overlaps the next piece hides a full ring

**Closed in 0.4.0:** the estimate and its tests are deleted, and [a ring is declared](../declared-rings.md).

**Found by:** an independent tester, a model. It is a regression of
[counting a shared segment once](shared-segment-index-varies.md).

**How it showed:** The readout filled two rings, one per link, of half of `buffer_bytes` each. For each link, a piece had its own block of
1,024 bytes and, as another segment, the first 128 bytes of the next block. `publish_piece` allows such overlaps. In a farm on one host, the
owner of a saved frame was killed. The sender kept that frame until the rings overflowed, 1,000 pieces later, and 1 to 4 frames were dropped
as `sender_overflow` at 50 Hz (3 of 3 runs). None was dropped without the overlap segments, without the kill, before that fix, or with
release 0.2.0.

**Cause:** `locate_payload` compares only addresses. The second link's block has the address of the previous piece's overlap segment, so all
of it counts as shared, although only 128 bytes are. Full rings then count as 62.5% of `buffer_bytes`.

**Fix:** Not attempted. Only as many bytes as the previous piece's segment has could count as shared, but a shared segment of varying size
would then fill the ring again. That loses a saved frame, which is worse than these drops.

**Tests:** `test_nearly_full_rings_with_overlap_segments_release_a_delayed_frame`, a strict expected failure. Its control is
`test_nearly_full_rings_of_two_links_release_a_delayed_frame`.
