# A healthy frame fails with a corrupt frame of another receiver (open)

**Found by:** an independent tester, a model.

**How it showed:** One worker process had a thread and a consumer for each of two receivers. A corrupt frame crashed it
while it held a healthy frame of the other receiver. The frames were offered again together, exchanged their receivers, and
both ended `failed`, against BK7. Release 0.2.0 does the same. With one process per receiver only the corrupt frame failed.
So it was in one run with four receivers, and in one with further frames, which separated the two deliveries.

**Cause:** `LossObserver::record_loss` looks for the other frames of a process only in its own slots, so each receiver takes
the loss for one without another cause.

**Fix:** Not attempted. A consumer could record that its process holds frames of another buffer. That needs a new field in the
slot, and is not sufficient: the two receivers would also have to deliver their suspected frames at different times.

**Test:** `test_healthy_frame_does_not_fail_with_a_frame_of_another_receiver` (expected failure), with two replays as the
receivers.
