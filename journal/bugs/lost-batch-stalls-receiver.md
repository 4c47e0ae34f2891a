# A worker that exited with thousands of frames stalled its receiver

**Found by:** An independent tester, a model.

**How it showed:** After a worker was killed with 2,000 frames, its receiver dropped 25 to 69% of the new ones.

**Cause:** Each lost frame had its own list of the others, and every iteration of the event loop copied all lists. The redelivery queue
and the requeue requests also searched all frames for each one.

**Fix:** The frames of a batch share one list. The queue has an index by slot, and the requests use one index of the backups per update.

**Test:** `LostBatchTest.FramesThatAreLostTogetherShareOneListOfKeys`.
