# One corrupt frame stalled a prefetching worker

**Closed in 0.4.0:** see [serialized redeliveries](../redelivery.md).
Tested by `BurstCostsAPrefetchingWorkerNoOtherFrame` and `OneCorruptFrameCostsAWorkerThatTakesOnlyPairsNoOtherFrame`. What follows is the earlier state.

**Found by:** An independent tester, a model.

**How it showed:** The worker acquires its next frame, without a timeout, before it processes the current one. With one
receiver at 40% load, one corrupt frame cost 21 to 43 of 100 healthy frames. Release 0.2.0 drops none, nor do two
receivers. A worker that replaces its ended threads also dropped up to 5 of 120 frames, with 8% corrupt ones.

**Cause:** The exit loses two frames, so the last delivery was isolated. That waited for the frame
in progress, which the worker keeps until it gets another, and so ran into its timeout twice.

**Fix:** A consumer stores how many other frames it holds at each release. If that number is always 1, the worker prefetches,
and the frame is [identified by elimination](../loss-attribution.md) while new frames flow.

**Cost:** With such a worker, which includes a pool that always has two tasks on one consumer, frames that crash it only together can fail, as in 0.2.0.

**Open:** Any constant number also matched a pool of four tasks, which then failed healthy frames. So a deeper prefetch, one with two consumers,
and one with the library of 0.2.0 still stall. The frame keeps its slot until the others of one of its losses have a result, and other workers that lose several frames
are still drained for an isolation. So a small farm drops more than in 0.2.0, which freed those slots without evidence.
[Elimination for all](elimination-fails-healthy-frames.md) narrowed that gap, and was undone.

**Tests:** `OneCorruptFrameCostsAPrefetchingWorkerNoOtherFrame`.
