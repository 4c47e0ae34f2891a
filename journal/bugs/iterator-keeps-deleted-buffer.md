# A Python worker's iterator kept a deleted buffer

**Closed in 0.4.0:** a failed consumer keeps no mapping either.
Tested by `test_failed_worker_keeps_no_deleted_buffer`. What follows is the earlier state.

**Found by:** An independent tester, a model.

**How it showed:** `frames.buffer` was deleted on a volume with space for only one. The worker waited for the new buffer while
its old iterator still existed, and all 19 starts of the receiver failed with `ENOSPC`.

**Cause:** Since [it is no generator](python-iterator-ends-at-signal.md), the iterator kept its consumer after an error.

**Fix:** It drops the consumer at a `TfbError`, and then ends, as in release 0.2.0.

**Open, not attempted:** A program that keeps the failed consumer itself keeps the space, also in 0.2.0. The consumer cannot unmap
a region that the program may still read, and a receiver that was killed before the deletion cannot free it.

**Tests:** `test_failed_worker_keeps_no_deleted_buffer`; its second case is an expected failure.
