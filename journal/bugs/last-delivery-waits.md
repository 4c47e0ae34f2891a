# A last delivery waited without bound behind a hung worker

**Found.** An independent tester, a model, let a worker hang with a frame's last delivery. Another frame
with one delivery left was not offered in 25 s, although a second worker was healthy.

**Cause.** Last deliveries of a receiver took place one at a time, without a timeout.

**Fix.** No frame waits for a worker that counts as hung. That is safe since an exit with several frames
[uses up no last delivery](healthy-frame-fails-in-batch.md).

**Cost.** None.

**Tests.** The case with `hung_delivery_number = 3` in `tests/unit/receiver/batch_worker_test.cpp`.
