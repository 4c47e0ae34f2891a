# An upgraded receiver refused one more sender

**Found.** An independent tester, a model, upgraded from 0.1.0 with pending frames and appended a
sender. No receiver with a frame started.

**Cause.** A buffer of version 1 has no spare table entries, and a buffer with frames was never
replaced.

**Fix.** If only the sender count grows, the [replacement](resize-loses-state.md) carries the
frames over. That also ends the limit of 64 appended senders.

**Cost.** That start copies the pending frames twice, and needs space for one copy of them. It is
refused while a worker holds a frame, because the worker's lock is on the old file.

**Tests.** `SampleOfVersion1OpensWithAnAppendedSender` and
`FramesAreCarriedOverToABufferForMoreSenders` in `tests/unit/client/buffer_replacement_test.cpp`.
