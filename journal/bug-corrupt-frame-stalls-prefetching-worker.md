# One corrupt frame stalls a prefetching worker (open)

**Found by:** An independent tester, a model.

**How it showed:** The worker acquires its next frame, without a timeout, before it processes the current one. With one
receiver at 40% load, one corrupt frame cost 21 to 43 of 100 healthy frames. Release 0.2.0 drops none, nor do two
receivers. A worker that replaces its ended threads also dropped up to 5 of 120 frames, with 8% corrupt ones.

**Cause:** The exit loses two frames, so the last delivery is [isolated](loss-attribution.md). That waits for the frame
in progress, which the worker keeps until it gets another, and so runs into its timeout twice.

**Fix:** Not attempted. The receiver needs to know that the holder of a frame is itself waiting for one.

**Tests:** `KnownIssueOneCorruptFrameStallsAPrefetchingWorker` is an expected failure.
