# One corrupt frame ended up to 24 threads

**Found by:** An independent tester, a model.

**How it showed:** An exception ended only its thread, as is Python's default. One corrupt frame ended 24 of 32 threads,
and 78 of 150 frames were dropped meanwhile.

**Cause:** The first version of [the rule](loss-attribution.md) took a process for exiting after any abandonment, until
the same consumer asked for a frame. The consumer of a thread that has ended never does.

**Fix:** A process that abandons the same frame twice, neither time as part of a batch, is not exiting. A first version
had more conditions, which [stalled other workers](bug-adjacent-corrupt-frames-stall-worker.md), and with which a process
that got only corrupt frames lost up to 24 threads to one.

**Cost:** A process that [cancels a healthy frame repeatedly](bug-healthy-frame-fails-after-other-abandonment.md) fails it.

**Open:** A last delivery that overlaps with the loss of another corrupt frame does not count, so a frame can end more than
`max_delivery_count` threads: up to 7 in the model's bursts
(`KnownIssueTwoCorruptFramesEndMoreThanMaxDeliveryCountThreadsEach`).

**Tests:** `FrameThatEndsOnlyItsThreadFailsAfterMaxDeliveryCount` and `ProcessThatGetsOnlyCorruptFramesLosesFewThreadsToEach`
in `tests/unit/receiver/loss_attribution_test.cpp`.
