# One corrupt frame stalled a prefetching worker

**Found by:** An independent tester, a model.

**How it showed:** The worker acquires its next frame, without a timeout, before it processes the current one. With one
receiver at 40% load, one corrupt frame cost 21 to 43 of 100 healthy frames. Release 0.2.0 drops none, nor do two
receivers. A worker that replaces its ended threads also dropped up to 5 of 120 frames, with 8% corrupt ones.

**Cause:** The exit loses two frames, so the last delivery was isolated. That waited for the frame
in progress, which the worker keeps until it gets another, and so ran into its timeout twice.

**Fix:** New frames no longer wait. The frame is [identified by elimination](loss-attribution.md), and isolation is the last resort.

**Cost:** A frame whose process was killed once, and that two corrupt frames then accompany, can move or fail.

**Open:** The frame keeps its slot until the others of one of its losses have a result. So dense corrupt frames still cost a small farm
more drops than in 0.2.0, which freed those slots without evidence. [The options](loss-attribution.md#elimination) did not close that gap.

**Tests:** `OneCorruptFrameCostsAPrefetchingWorkerNoOtherFrame` and `NoNewFrameWaitsForOneCorruptFrame`.
`KnownIssueBurstFillsTheSlotsOfAPrefetchingWorker` is an expected failure.
