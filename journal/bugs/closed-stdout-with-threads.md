# A client with several threads printed into its buffer

**Found.** An independent tester, a model, started a C worker with standard output closed, whose eight
threads each created a consumer. After 6 to 26 starts, a printed line overwrote the header of
`frames.buffer`.

**Cause.** One thread saw the [placeholder](closed-standard-stream.md) of another, which closed it
before the first one's `open`.

**Fix.** The placeholders belong to the process, and stay until no thread is in `open_file`. A file that
gets a standard descriptor anyway, because the program has just closed it, is moved to a higher one.

**Cost.** A mutex is taken twice for each opened file, and is not held during `open`.

**Tests.** `NoThreadOpensAFileAsAStandardStream` in `tests/unit/client/fork_test.cpp`.

`NoThreadOpensAFileAsAStandardStream` failed once under the sanitizers, and not in 320 repeats. `strace` shows that their
runtime opens a pipe as descriptor 1 when a thread ends, which the other threads of the test could see. Its threads now all
start before standard output is closed, and end together.
