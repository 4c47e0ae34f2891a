# `tfb status` named another process as the hung worker

**Found.** An independent tester, a model, ran a worker in its own PID namespace. The status named
process 3 for the worker that was process 28 on the host, and the runbook says to kill it.

**Cause.** The worker stored `getpid()`, and the receiver reported it unchanged.

**Fix.** The worker also holds a POSIX lock for its slot. The kernel reports its holder with the id
of the caller's namespace. Without such an id, the status has `null`.

**Cost.** Two more `fcntl` calls for each frame in the worker, and one for each held slot at each poll
of the receiver. The id is `null` for a worker with the library of 0.2.0, and for a frame during which
the worker's process has closed another client of the same buffer.

**Tests.** `StatusHasTheIdOfAWorkerInTheReceiversPidNamespace` in `tests/unit/client/worker_process_test.cpp`.
