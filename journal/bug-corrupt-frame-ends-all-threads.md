# One corrupt frame ended up to 24 threads

**Found by:** An independent tester, a model.

**How it showed:** An exception ended only its thread, as is Python's default. One corrupt frame ended 24 of 32 threads,
and 78 of 150 frames were dropped meanwhile.

**Cause:** The first version of [the rule](loss-attribution.md) took a process for exiting after any abandonment, until
the same consumer asked for a frame. The consumer of a thread that has ended never does.

**Fix:** A process that abandons the same frame again is not exiting if it has lost no other frame, or has released one
that it acquired after an abandonment. Counting every repeat was rejected: threads that see a stop flag abandon a healthy
frame in turn.

**Cost:** If the first frames of a process are all corrupt, and it gets no healthy one, they can still end threads up
to the total limit.

**Tests:** `FrameThatEndsOnlyItsThreadFailsAfterMaxDeliveryCount` in `tests/unit/receiver/loss_attribution_test.cpp`.
