# A producer's forked child kept the space of a resized buffer

**Found by:** A developer, a model, while fixing [the same defect of consumers](resize-blocked-by-python-client.md).

**How it showed:** A readout forked a child while its producer was open, and later closed the producer. If two buffers did not
fit, the resized sender exited with `No space left on device` for as long as the child lived.

**Cause:** The child had inherited the mapping of the deleted `pieces.buffer`.

**Fix:** No lock tells which part of the region a readout uses, but the producer's lock tells that it uses none. Whichever comes
last, the sender that deletes the file or the producer that closes it, punches a hole in the whole region. Both require a file
without a link, a piece, or another producer or sender.

**Rejected:** `MADV_DONTFORK` breaks a child that fills the region for its parent.

**Cost:** The old file's tables keep their space until the child ends. A child that still uses the freed region reads zeros, or gets
SIGBUS if the file system is full. The child of a killed readout keeps the producer's lock, and so the space.

**Tests:** `test_sender_resize_succeeds_if_only_one_buffer_fits`, and `tests/unit/client/unused_region_test.cpp`.
