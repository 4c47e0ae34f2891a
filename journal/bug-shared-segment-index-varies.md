# A shared segment fills a ring if its index varies (open)

**Found by:** an independent tester, a model.

**How it showed:** In a farm on one host, the owner of a saved frame was killed. Each piece had one or two small segments and a
constant trailer of 10,000 bytes. The sender released the frame with 2% of the region used. After the loss of the receivers' disks
it had no copy, against P7. With the trailer at a fixed index it was reconstructed. This precedes e1c98a8, and release 0.2.0 loses
the frame too.

**Cause:** `locate_payload` compares a segment only with the one at the same index of the previous piece.

**Fix:** Not attempted.

**Test:** `test_shared_segment_with_a_varying_index_does_not_fill_a_ring` (expected failure).
