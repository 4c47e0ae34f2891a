# A client printed into its buffer

**Found.** An independent tester, a model, started the C example with standard output closed. Its
lines overwrote the header of `frames.buffer`.

**Cause.** `open` returned descriptor 1 for the buffer.

**Fix.** `open_file` occupies the closed standard descriptors during the call. They are closed again
afterwards, so the program's streams stay as they were.

**Rejected.** Duplicating the descriptor after `open` leaves a moment in which another thread's
output reaches the file.

**Cost.** Three `fcntl` calls for each opened file.

**Tests.** `ClientOpensNoFileAsAStandardStream` in `tests/unit/client/fork_test.cpp`.
