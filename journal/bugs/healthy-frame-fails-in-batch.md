# Healthy frames failed with the other frames of a batch

**Closed in 0.4.0:** [serialized redeliveries](../redelivery.md) replace this. A healthy frame can still [fail with corrupt ones](frame-fails-with-other-receivers-frame.md).

**Found.** An independent tester, a model, let workers reconstruct batches and crash on a corrupt frame.
With every fifth frame corrupt, 23 healthy frames ended `failed`.

**Cause.** A last delivery was kept apart only from other last deliveries. It shared its worker with new
frames, whose crash used it up. With `max_delivery_count = 1`, nothing was kept apart.

**Fix.** The store reports whether the lost worker's process held another frame. Such an exit does not
end a last delivery, and is not stored as one that counts. The frame then gets its last delivery in
isolation: the receiver lets the other deliveries end, and offers nothing else meanwhile. Each wait ends
after half the worker timeout, since a worker can hang or insist on a full batch. The limit of
`4 x max_delivery_count` deliveries ends a frame that is never alone.

**Rejected.** A consumer that takes no second frame beside a last delivery blocks a worker that
prefetches, and does not cover a process with several consumers. Isolating every frame after the first
shared exit would stall a receiver after each plain kill of a threaded worker. A first version let last
deliveries wait for each other without a timeout, as before: a worker that insists on pairs then stopped
for good. Ending that wait after a timeout made isolation impossible beside a hung last delivery, so a
hung worker's frame is ignored instead. Offering in slot order gave the worker the same pair each time,
and 2 of 48 healthy frames failed. A rotating order was later replaced by [untried combinations](../loss-attribution.md).

**Cost.** A receiver delivers one frame at a time while it has such frames. Workers that hold one frame
in each process are unaffected. So are [threads and containers](abandoned-frame-stalls-receiver.md). A worker
that never finishes a single frame gives weaker evidence. **That remains open** where corrupt frames are so
dense that the slots hold no healthy batch.

**Tests.** `tests/unit/receiver/batch_worker_test.cpp`, and `LossNamesTheOtherFramesOfItsProcess` in
`tests/unit/client/worker_process_test.cpp`.
