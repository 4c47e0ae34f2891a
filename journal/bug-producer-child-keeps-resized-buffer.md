# A producer's forked child keeps the space of a resized buffer (open)

**Found by:** A developer, a model, while fixing [the same defect of consumers](bug-resize-blocked-by-python-client.md).

**How it shows:** A readout forks a child while its producer is open, and later closes the producer. If two buffers do not fit,
the resized sender exits with `No space left on device` for as long as the child lives.

**Cause:** The child has inherited the mapping of the deleted `pieces.buffer`.

**Not fixed:** A receiver frees the slots that no worker holds. No lock tells a sender which part of the region a readout
still uses, so it cannot do the same. No other fix was tried.

**Test:** `test_sender_resize_succeeds_if_only_one_buffer_fits` in `tests/cluster/test_resize_beside_producer_child.py`
is an expected failure with the child, and passes without it.
