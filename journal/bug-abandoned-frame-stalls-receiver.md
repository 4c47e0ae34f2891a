# One abandoned frame stopped its receiver's deliveries

**Found.** An independent tester, a model, ran four worker threads on each receiver at 89% load, with
every 20th frame corrupt. 2 to 5 of 285 healthy frames were dropped as `no_credit`. Workers that were
each process 1 of a container did the same.

**Cause.** A loss counted as [shared](bug-healthy-frame-fails-in-batch.md) whenever another held slot
had the same process id, so the corrupt frame got its last delivery in isolation.

**Fix.** A consumer that abandons a frame, and no other with it, sets a flag in the slot, and that loss
is not shared. A process identifies itself by a random number instead of its id.

**Rejected.** Waiting to see whether the other frames are lost too would delay a redelivery for as long
as another worker hangs.

**Cost.** One `pwrite` for each abandoned frame. A consumer that abandons a frame while it holds another
still causes isolation, and so does a worker with the library of 0.2.0.

**Tests.** Those of abandoned frames and containers in `tests/unit/client/worker_process_test.cpp`.
