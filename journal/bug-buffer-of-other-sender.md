# A sender adopts another sender's buffer

**Found by:** An independent tester, a model.

**How it showed:** An operator restored one sender's `pieces.buffer` on another. After the receiver lost its disk, four
frames were reconstructed with the first sender's bytes under both sender ids. For a copy of a running sender's file
this is new since such copies are adopted.

**Cause:** The buffer names neither cluster nor sender, and its checksums cover only the bytes.

**Fix:** None yet. The buffer must name its cluster and sender, and a sender must refuse another one.

**Cost:** None.

**Tests:** `tests/cluster/test_foreign_piece_buffer.py`, an expected failure.
