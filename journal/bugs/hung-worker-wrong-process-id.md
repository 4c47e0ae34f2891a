# `tfb status` named another process as the hung worker

**Found.** An independent tester, a model, ran a worker in its own PID namespace. The status named
process 3 for the worker that was process 28 on the host, and the runbook says to kill it.

**Cause.** The worker stored `getpid()`, and the receiver reported it unchanged.

**Fix.** The worker also holds a POSIX lock for its slot. The kernel reports its holder with the id
of the caller's namespace. Without such an id, the status has `null`.

The kernel drops that lock when the process closes any descriptor of the buffer, so a second tester, a model, got `null`
for a worker that had closed another consumer. The worker now also stores its id and its PID namespace, and a
receiver in the same namespace uses that id. Taking the locks again after each close would need a process-wide
list with a mutex that survives a fork.

**Cost.** Two more `fcntl` calls and one write for each frame in the worker, and at most one call for each held slot at each poll
of the receiver. The id is `null` for a worker with the library of 0.2.0, and for a frame during which
a worker in another PID namespace has closed another client of the same buffer.

**Tests.** `StatusHasTheIdOfAWorkerInTheReceiversPidNamespace` and `StatusHasTheIdOfAWorkerWhoseProcessHasClosedAnotherConsumer` in `tests/unit/client/worker_process_test.cpp`.
