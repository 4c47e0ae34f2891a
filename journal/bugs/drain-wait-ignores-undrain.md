# `drain --wait` reports a receiver in service as drained

**Found by:** an independent tester, a model. Release 0.2.0 has the bug too.

**How it showed:** While `tfb drain receiver-0 --wait` waited, another command undrained that receiver. When its frames were released, the
first printed "drained and empty" and exited with 0, although the receiver was ready for new frames.

**Cause, by reading:** The predicate in `ClusterControl::drain_receivers` counts frames, and ignores `is_draining`.

**Test:** `test_successful_drain_wait_leaves_a_draining_receiver`.

**Closed in 0.4.0:** see [operator-requests.md](../operator-requests.md). The test is no longer an expected failure.
