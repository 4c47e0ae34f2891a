# One abandoned frame stopped its receiver's deliveries

**Found.** An independent tester, a model, ran four worker threads on each receiver at 89% load, with
every 20th frame corrupt. 2 to 5 of 285 healthy frames were dropped as `no_credit`. Workers that were
each process 1 of a container did the same.

**Cause.** A loss counted as [shared](healthy-frame-fails-in-batch.md) whenever another held slot
had the same process id, so the corrupt frame got its last delivery in isolation.

**Fix.** A process identifies itself by a random number instead of its id. A flag for a frame that its
consumer abandoned alone [failed healthy frames](exception-exit-fails-healthy-frames.md). A loss is now
shared only if [another frame is lost too](../loss-attribution.md).

**Cost.** After its last delivery, a frame waits for the other frames of its process, unless they hang.

**Tests.** `tests/unit/receiver/loss_attribution_test.cpp`, and that of containers in
 `tests/unit/client/worker_process_test.cpp`.
