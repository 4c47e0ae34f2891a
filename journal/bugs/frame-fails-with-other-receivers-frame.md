# A healthy frame fails with a corrupt frame of another receiver (open)

**Found by:** an independent tester, a model.

**How it showed:** One worker process had a thread and a consumer for each of two receivers. A corrupt frame crashed it
while it held a healthy frame of the other receiver. The frames were offered again together, exchanged their receivers, and
both ended `failed`, against BK7. Release 0.2.0 does the same. With one process per receiver only the corrupt frame failed.
So it was in one run with four receivers, and in one with further frames, which separated the two deliveries.

**Cause:** `LossObserver::record_loss` looks for the other frames of a process only in its own slots, so each receiver takes
the loss for one without another cause.

**A fix that was undone (dae4794):** While a process held a redelivery of one receiver, its consumers passed over those of the others, for up to
half the worker timeout. With one to three corrupt frames, that cut the failed healthy frames from 25 to 2 in 21 runs. An independent tester,
a model, then found it worse than the bug, because a failed frame is kept as a file and a dropped one is not:

- The deferrals of a batch added up. With eight corrupt frames in 400, 261 and 326 frames were dropped, against 46 and 27 without the fix.
- Each new consumer restarted a deferral, so `diagnose` reported `worker_hung` in 6 of 10 runs, against none.
- Several corrupt frames still failed a healthy one, through their first deliveries.

**Rejected by reading:** A consumer could record that its process holds frames of another buffer. That needs a new field in the
slot, and is not sufficient: the two receivers would also have to deliver their suspected frames at different times.

**Test:** `test_healthy_frame_does_not_fail_with_a_frame_of_another_receiver` (a strict expected failure), with two replays as the
receivers. It was removed with the inference that [serialized redeliveries](../redelivery.md) replaced, but a review, by a model, found that it still fails.
There `LossCounter` has the role of `LossObserver`. A worker that takes only full batches can likewise lose a healthy frame with a new corrupt one each time.
