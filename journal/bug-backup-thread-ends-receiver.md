# A holder exits if it cannot start a thread for a backup

**Found by.** An independent tester, a model.

**Symptom.** Four of six receivers had an address space limit that left 6 MB, and built frames of 2 MB normally. The other
two were killed. All four then exited with status 1 and only `Resource temporarily unavailable`, and 6 frames were dropped.
With 1 MB or 200 MB left, none exits. `docs/backups.md` asks only for the frame's size, and states that another receiver takes
a backup that cannot be written. In another run, two limited owners of frames that got backups exited with the same message.

**Cause.** By reading: the backup's memory fits, but a thread's stack does not. `JobPool::add_job` throws if its pool has no
running thread, and `BackupStore` does not catch that. `WorkerPool::submit_job` and `frame_stream.cpp` start threads on demand too.
The [fix for a failed allocation](bug-backup-allocation-ends-receiver.md) names this gap, and did not cause it.

**Test.** `test_holder_survives_a_backup_whose_thread_cannot_start`, an expected failure. It is not strict, because two threads must overlap.
