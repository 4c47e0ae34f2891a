# One corrupt frame ended up to 24 threads

**Found by:** An independent tester, a model.

**How it showed:** An exception ended only its thread, as is Python's default. One corrupt frame ended 24 of 32 threads,
and 78 of 150 frames were dropped meanwhile.

**Cause:** The first version of [the rule](loss-attribution.md) took a process for exiting after any abandonment, until
the same consumer asked for a frame. The consumer of a thread that has ended never does.

**Fix:** A process that abandons the same frame twice in a row is not exiting if it has lost no other frame, has released one
that it acquired after an abandonment, or has created the second consumer in between. Counting every repeat was rejected: threads that see a stop flag abandon a healthy
frame in turn. So was letting new frames pass a frame that its process loses again: with a supervisor that restarts all
threads, 2 and 6 healthy frames failed in two runs.

**Cost:** If the first frames of a process are all corrupt, and it neither gets a healthy one nor replaces a thread, they can still end threads up
to the total limit.

**Tests:** `FrameThatEndsOnlyItsThreadFailsAfterMaxDeliveryCount` in `tests/unit/receiver/loss_attribution_test.cpp`.
