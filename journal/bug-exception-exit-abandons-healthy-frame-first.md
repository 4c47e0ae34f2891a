# An exit by an exception can abandon a healthy frame first

**Found by:** An independent tester, a model.

**How it showed:** A worker with an `ExitStack` over several consumers exited on corrupt frames. A healthy frame ended
`failed` in 1 of 2 runs with one receiver, and in 0 of 3 with two.

**Cause:** By reading: the [first abandoned frame](bug-exception-exit-fails-healthy-frames.md) counts as the cause.

**Fix:** None yet. The receiver must learn whether the process survives the abandonment before it counts the loss.

**Cost:** None.

**Tests:** `KnownIssueHealthyFrameThatAnExitAbandonsFirstIsNotShared` in `tests/unit/client/worker_process_test.cpp`.
