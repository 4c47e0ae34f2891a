# A Python signal handler swallowed a frame

**Found.** An independent tester, a model, sent SIGINT to a worker in `acquire_frame`. The worker
went on, and a frame stayed held without ever reaching it.

**Cause.** The native call went on waiting, took a frame, and Python ran the handler before the
frame had an owner. `poll_events` lost events in the same way, `loan_buffer` lost memory,
`get_held_pieces` left out the piece whose callback was interrupted, and an interrupted `__del__`
ended nothing.

**Fix.** The owner exists before the native call, which writes into it. The consumer waits in
`poll`, where handlers run before a frame is taken; a frame or events that an interrupted call has
taken go to the next call. Finalizers run no Python code, and skip a handle that the garbage
collector has closed first. `tfb_get_held_pieces` needs no callback.

**Rejected.** Abandoning the frame is simpler, but counts as a failed delivery, so that a worker
with a timeout signal could fail healthy frames.

**Cost.** One more C function. A Python consumer that waits has the thread of its event descriptor.

**Tests.** `tests/clients/test_client_processes.py` raises at every point at which a handler can
run, and with a real timer.
