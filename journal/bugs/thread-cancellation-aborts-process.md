# Cancelling a client's thread aborted its process

**Found by:** An independent tester, a model.

**How it showed:** `pthread_cancel` of one of four worker threads, or of a readout's thread, ended the process with SIGABRT.

**Cause:** `read`, `write`, `pwrite`, `close` and `pthread_join` are cancellation points, and the library called them in destructors
and other `noexcept` functions. The unwinding then calls `std::terminate`.

**Fix:** `CancellationGuard` defers the cancellation around those calls. The waits stay cancellation points.

**Rejected:** One guard around each call of the C interface would miss the C++ one, and an idle thread could no longer be cancelled.

**Cost:** Two atomic operations around each such system call.

**Tests:** `tests/unit/client/thread_cancellation_test.cpp`.
