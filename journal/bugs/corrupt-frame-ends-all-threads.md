# One corrupt frame ended up to 24 threads

**Closed in 0.4.0:** see [serialized redeliveries](../redelivery.md).
Tested by `LongBurstEndsMaxDeliveryCountThreadsEach`. What follows is the earlier state.

**Found by:** An independent tester, a model.

**How it showed:** An exception ended only its thread, as is Python's default. One corrupt frame ended 24 of 32 threads,
and 78 of 150 frames were dropped meanwhile.

**Cause:** The first version of [the rule](../loss-attribution.md) took a process for exiting after any abandonment, until
the same consumer asked for a frame. The consumer of a thread that has ended never does.

**Fix:** The process is not stopping if, after two abandonments of the frame, one of its older consumers has acquired and released another.
An earlier version took every repeated abandonment as that evidence, and [failed healthy frames](healthy-frame-fails-after-other-abandonment.md).
The one before had more conditions, which [stalled other workers](adjacent-corrupt-frames-stall-worker.md).

**Open:** Without later healthy frames, only a process that outlives the worker timeout shows that. In a long burst the losses also overlap, and a frame can end more than
`max_delivery_count` threads. Counting without it fails healthy frames.

**Tests:** `FrameThatEndsOnlyItsThreadFailsAfterMaxDeliveryCount`, `TwoCorruptFramesEndMaxDeliveryCountThreadsEach` and `ProcessThatGetsOnlyCorruptFramesLosesFewThreadsToEach`
in `tests/unit/receiver/loss_attribution_test.cpp`.
