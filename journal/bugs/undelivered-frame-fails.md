# Frames failed although no worker had acquired them

**Symptom.** An independent tester, a model, found it. Two receivers restarted 30 times with empty
buffers and no workers. Two of four healthy frames were quarantined.

**Cause.** Each offer after a refetch counted towards the delivery limit, also without a worker.

**Fix.** A refetched frame is offered only once a worker has the buffer open. The store reports an
absent worker for every sealed frame, and the node reads that status when a refetch completes. Counting
acquisitions was rejected: the receiver polls for them once a second, so a frame that ends the receiver
at once would never be counted.

**Cost.** Such a frame is offered up to 1.5 s after a worker attaches. An offer to a worker that is
attached but takes no frames still counts.

**Test.** `copies_test.cpp`: `RefetchCountsOnlyOnceAWorkerIsPresent`; `frame_consumer_test.cpp`:
`WorkerIsAbsentWhileAFrameAwaitsItsFirstOffer`.
