# A burst of corrupt frames stalls a threaded worker's receiver

**Found by:** An independent tester, a model.

**How it showed:** With four threads in each worker and eight consecutive corrupt frames, 0 to 2 healthy frames were
dropped as `no_credit` at 80% load, and 22 at 89%, where four processes dropped 2.

**Cause:** By reading: since [the fix for exits by an exception](bug-exception-exit-fails-healthy-frames.md), frames
that one process abandons together are shared, and get their last deliveries in isolation.

**Fix:** None yet. The receiver must learn whether the process survives the abandonment.

**Cost:** None.

**Tests:** `KnownIssueCorruptFramesOfTwoThreadsAreShared` in `tests/unit/client/worker_process_test.cpp`.
