# An exit by an exception made healthy frames fail

**Found by:** An independent tester, a model.

**How it showed:** An asyncio worker had four tasks with one consumer each. A corrupt frame raised an uncaught
exception, and 1 to 8 of 64 healthy frames ended `failed`.

**Cause:** The unwinding abandons the frames one consumer at a time, and each counted as [abandoned
alone](abandoned-frame-stalls-receiver.md).

**Fix:** A first one counted only the first frame that the process abandoned. It was partial
([a healthy frame can be first](exception-exit-abandons-healthy-frame-first.md)), and
[let a burst of corrupt frames delay a receiver](corrupt-burst-stalls-receiver.md). [One rule](../loss-attribution.md)
has replaced it.

**Cost:** See that rule.

**Tests:** `ExactlyTheCorruptFramesFail` in `tests/unit/receiver/loss_attribution_test.cpp`.
