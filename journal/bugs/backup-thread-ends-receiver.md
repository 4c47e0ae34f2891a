# A holder exits if it cannot start a thread for a backup

**Found by.** An independent tester, a model.

**Symptom.** Four of six receivers had an address space limit that left 6 MB, and built frames of 2 MB normally. The other
two were killed. All four then exited with status 1 and only `Resource temporarily unavailable`, and 6 frames were dropped.
With 1 MB or 200 MB left, none exits. `docs/operations/backups.md` asks only for the frame's size, and states that another receiver takes
a backup that cannot be written. In another run, two limited owners of frames that got backups exited with the same message.

**Cause.** By reading: the backup's memory fits, but a thread's stack does not. `JobPool::add_job` throws if its pool has no
running thread, and `BackupStore` does not catch that. `WorkerPool::submit_job` and `frame_stream.cpp` start threads on demand too.
The [fix for a failed allocation](backup-allocation-ends-receiver.md) names this gap, and did not cause it.

**Fix.** A write that gets no thread is a failed backup, a copy's connection is closed, and a check waits for its next period.
Work that nothing else would repeat (a slot's sync, a piece's read, a deletion) runs on the calling thread.

**Cost.** At such a limit, that work blocks the event loop.

**Test.** `test_holder_survives_a_backup_whose_thread_cannot_start`. It meets the limit only if two threads overlap.
