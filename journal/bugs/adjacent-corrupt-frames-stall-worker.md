# Adjacent corrupt frames stalled a worker, and healthy frames were dropped

**Found by:** An independent tester, a model.

**How it showed:** A worker caught an error outside its loop and created a new consumer, or the error ended its thread.
With four threads and two adjacent corrupt frames, 10 of 60 frames were dropped. With one thread, the second corrupt frame
got 24 deliveries, and 4 of 20 frames were dropped. 0.2.0 dropped none.

**Cause:** The [previous fix](corrupt-frame-ends-all-threads.md) no longer took a new consumer as evidence that the
worker had continued. A repeated abandonment counted only if the previous loss was not shared, and if the process had lost no other
frame or had released a later one. But the frame's isolation held up the frames that it could have released.

**Fix:** A new consumer on the thread that abandoned the frame is [evidence](../loss-attribution.md) again. Every repeated
abandonment outside a batch is evidence too, and the other conditions are removed. The consumer stores whether it had a batch.

**Cost:** A process that [cancels a healthy frame repeatedly](healthy-frame-fails-after-other-abandonment.md) failed it, as in 0.2.0, until
the release of a later frame replaced the repeat as evidence.

**Tests:** `NewFramesWaitOnlyForALongBurstIfThreadsEndOrCreateANewConsumer` and `BurstCostsASingleThreadNoExtraDeliveryAndNoNewFrameWaits`
in `tests/unit/receiver/loss_attribution_test.cpp` bound the deliveries and the time for which new frames wait. Before the
fix, that model held them up for as long as 5 s with two corrupt frames that ended their threads, and 38 s with eight.
