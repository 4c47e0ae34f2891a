# Clients did not learn that their buffer was gone

**Since 0.4.0,** the remaining 0.1 s are a documented limit, and the error says that the pieces are lost.

**Found.** An independent tester, a model, showed a readout that published into a deleted buffer
without an error, an event-loop worker that never woke, and a sender that could never start because
a waiting readout kept the old buffer's space.

**Cause.** A client learned of a replacement only from its node, through the old file or the old
pipe. A node that was down during the deletion has neither, and a failed start signalled nothing.

**Fix.** The client finds out by itself. `DeletionWatcher`, a thread with all signals blocked,
checks the paths every 0.1 s, sets a flag that publishing reads, and signals the client's pipe. A
consumer starts it with its event descriptor; a blocked `acquire_frame` checks every second. A node
that lacks the space for the new buffer waits up to 3 s for its clients to close the old one.

**Rejected.** A check in `publish` whenever the sender is silent breaks the promise that publishing
makes no system call, and wakes no event loop. inotify allows a user 128 instances, fewer than the
workers of a test on one machine. Punching a hole in the old file frees its space at once, but a
readout that still writes then gets SIGBUS.

**Cost.** One thread in each producer and each event-loop or Python consumer, with two or three
`stat` calls every 0.1 s. Pieces that are published in the 0.1 s after a deletion, while no sender
runs, share the fate of the deleted ones. That stays open (`test_piece_published_just_after_a_deletion_is_refused_or_saved`):
only a system call can show the deletion at once, and the producer cannot report those pieces as dropped, because the file
may have been moved, and its pieces still be saved.

**Tried for that window.** A separate prototype submitted `IOCB_CMD_POLL` for an inotify watch of the file, and read the AIO completion
ring in user space, which needs no system call. The completion is asynchronous: on a loaded machine, 15 of 50,000 deletions were not visible
when `unlink` returned, one for 7.7 ms. Closing the context and the watch took 105 ms. So it only narrows the window, and was left out.
An `fstat` costs 0.5 µs, but breaks CL3. A readout that accepts system calls can call `is_sender_running` before it publishes.

**Tests.** `tests/unit/client/buffer_replacement_test.cpp`, and
`tests/cluster/clients/test_buffer_replacement.py`.
