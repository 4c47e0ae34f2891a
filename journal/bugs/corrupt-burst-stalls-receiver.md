# A burst of corrupt frames stalled a threaded worker's receiver

**Found by:** An independent tester, a model.

**How it showed:** With four threads in each worker and eight consecutive corrupt frames, 0 to 2 healthy frames were
dropped as `no_credit` at 80% load, and 22 at 89%, where four processes dropped 2.

**Cause:** Since [the fix for exits by an exception](exception-exit-fails-healthy-frames.md), frames
that one process abandoned together got their last deliveries in isolation.

**Fix:** A consumer records that its worker has continued. Such a frame's last delivery takes place beside new frames,
and [counts once those are released](../loss-attribution.md). At 80% load, two runs dropped no frame. At 89%,
three dropped 0 to 1, and no frame waited over 0.8 s; two runs with four processes dropped none.

**Cost:** A corrupt frame can get more than `max_delivery_count` deliveries. If `max_delivery_count + 1` last deliveries
each overlap with another loss, it is still isolated: that cannot be told from a worker that abandons whole batches.

**Tests:** `NoNewFrameWaitsForTwoCorruptFramesOfThreadsThatContinue` in `tests/unit/receiver/loss_attribution_test.cpp`.
