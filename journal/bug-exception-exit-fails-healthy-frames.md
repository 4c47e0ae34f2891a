# An exit by an exception made healthy frames fail

**Found by:** An independent tester, a model.

**How it showed:** An asyncio worker had four tasks with one consumer each. A corrupt frame raised an uncaught
exception, and 1 to 8 of 64 healthy frames ended `failed`.

**Cause:** The unwinding abandons the frames one consumer at a time, and each counted as [abandoned
alone](bug-abandoned-frame-stalls-receiver.md).

**Fix:** A frame counts as abandoned alone only if its process has abandoned no other during its delivery.

**Cost:** One atomic operation for each frame. The fix is partial
([a healthy frame can be first](bug-exception-exit-abandons-healthy-frame-first.md)), and
[a burst of corrupt frames now delays a receiver](bug-corrupt-burst-stalls-receiver.md). It stays, because a saved frame
that fails is worse than a new frame that is dropped with a reason.

**Tests:** `FramesThatAreAbandonedAfterOneOfAnotherConsumerAreShared` in `tests/unit/client/worker_process_test.cpp`.
