# A sender trusted an old `sender.state` at its second start

**Found.** An independent tester, a model, by reading; a unit test confirmed it.

**Cause.** Only the process that created the buffer knew that the state may be old. If it failed before
it stored that, as on an address in use, the next one trusted the state.

**Fix.** A flag in the buffer says so until a sender has stored its state.

**Cost.** None. The flag is in padding that was zero, so the format stays at version 2.

**Tests.** `StateOfAReplacedBufferStaysOutdatedUntilItIsStoredAgain` in
`tests/unit/client/buffer_disk_fault_test.cpp`.
