# A Python client kept a resized node from starting

**Found.** An independent tester, a model, resized buffers on a tmpfs without space for two. The sender
failed with `No space left on device` beside a readout that had closed its producer, and the receiver
beside a worker with a `multiprocessing.Pool`.

**Cause.** A variable still named the last published loan, which kept the deleted file mapped. The
pool's children had inherited the consumer's mapping.

**Fix.** A published loan refers to its producer only weakly, and a released or abandoned frame not at
all. If two buffers do not fit, the receiver waits up to 3 s for its clients to close the deleted
file. In any case it then punches holes in the slots that no worker holds: a first version did so only if
this start needed the space, and a later resize failed. That also covers an idle or paused
consumer. No mapping ends, and a held frame keeps its bytes.

**Rejected.** Unmapping in every child breaks one that reads its parent's frames. Closing the file from
the consumer's thread helps neither a child nor a paused process. Resizing the file in place would let
a client of 0.2.0 read the new tables with the old layout.

**Cost.** `loan.payload` raises `ValueError` once the loan is published and its producer is closed. An
array that the program keeps still keeps the buffer open. A read of a hole allocates a page. So a
process that reads released frames of the old file, or a monitor that was paused within a copy, gets
SIGBUS if that exceeds the space beside the new buffer.

**Tests.** `tests/clients/test_client_processes.py` has one for the loan and one for the frame. The others are in
`tests/cluster/clients/test_idle_and_batch_workers.py` and `tests/unit/client/unused_slots_test.cpp`. The former
replaces a test that expected the child to have no mapping, which the manual rules out.
