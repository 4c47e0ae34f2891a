# A Python client kept a resized node from starting

**Found.** An independent tester, a model, resized buffers on a tmpfs without space for two. The sender
failed with `No space left on device` beside a readout that had closed its producer, and the receiver
beside a worker with a `multiprocessing.Pool`.

**Cause.** A variable still named the last published loan, which kept the deleted file mapped. The
pool's children had inherited the consumer's mapping.

**Fix.** A published loan refers to its producer only weakly, and a released or abandoned frame not at
all. **The forked children remain open:** create the pool before the consumer, or restart the worker.

**Rejected.** Neither was built: punching a hole into the old file frees its space, but a later read of
a view can raise SIGBUS on a full tmpfs. Unmapping in every child breaks one that reads its parent's
frames.

**Cost.** `loan.payload` raises `ValueError` once the loan is published and its producer is closed. An
array that the program keeps still keeps the buffer open.

**Tests.** `tests/clients/test_client_processes.py` has one for the loan, one for the frame, and an
expected failure for the child.
