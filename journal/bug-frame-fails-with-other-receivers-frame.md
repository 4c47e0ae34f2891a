# A healthy frame fails with a corrupt frame of another receiver

**Found by:** an independent tester, a model.

**How it showed:** One worker process had a thread and a consumer for each of two receivers. A corrupt frame crashed it
while it held a healthy frame of the other receiver. The frames were offered again together, exchanged their receivers, and
both ended `failed`, against BK7. Release 0.2.0 does the same. With one process per receiver only the corrupt frame failed.
So it was in one run with four receivers, and in one with further frames, which separated the two deliveries.

**Cause:** `LossObserver::record_loss` looks for the other frames of a process only in its own slots, so each receiver takes
the loss for one without another cause.

**Fix:** Only the worker's process sees both receivers, so the client library separates the deliveries. While the process holds a
second or later delivery of one buffer, `RedeliveryLock` makes its consumers pass over such offers of other buffers. The two frames then share
only their first loss. First deliveries, other processes, and processes with one receiver are not affected. A deferral ends after half the
worker timeout, like the receiver's own isolation, because the worker may need a frame of each receiver, or hang.

**Rejected, by reading:** A slot field that marks the loss as ambiguous. The receivers would still offer both frames at once, so both would
fail after `4 × max_delivery_count` losses.

**Cost:** After a crash, such a process works on the lost frames of one receiver at a time, and notices the end of a deferral up to 1 s late.
The frame buffer has the timeout in four bytes that were padding, and keeps its version. Release 0.2.0 ignores them, so a rollback needs nothing.
The worker needs the new library.

**Limits, by reading:** Both frames can still fail with `max_delivery_count` 1, or if the process crashes only after it has held a frame for
half the worker timeout, for example because it waits that long for a frame of each receiver. The lock ends at an abandonment, so a process
that exits slowly can still acquire and lose the healthy frame.

**Tests:** `test_healthy_frame_does_not_fail_with_a_frame_of_another_receiver`, with two replays as the receivers, and
`tests/unit/client/redelivery_lock_test.cpp`. In the tester's cluster, only the corrupt frame failed in three of three runs.
