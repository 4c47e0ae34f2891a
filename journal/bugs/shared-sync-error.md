# A slot whose write failed could be acknowledged

**Found.** An independent tester, a model, by reading. It was not run on a failing disk.

**Cause.** Slots are synced concurrently through one open file, and the kernel reports a write error
once for each. Another slot's sync could take the error, and this one succeed before the receiver exited.

**Fix.** `SyncTracker` lets a sync wait for those that overlap it, and fail with any error so far.

**Rejected.** One sync at a time would limit a receiver to its disk's sync rate.

**Cost.** On a disk, an acknowledgement also waits for the syncs that had begun by then (not timed).

**Tests.** `SyncTrackerTest` in `tests/unit/client/buffer_disk_fault_test.cpp`.
