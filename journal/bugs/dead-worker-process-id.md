# The status named an exited process as the hung worker

**Found by:** An independent tester, a model.

**How it showed:** A Python worker with a process pool was killed while it held a frame. The status named
its process id, not those of its children, in 3 of 3 runs. Release 0.2.0 does so too.

**Cause:** `find_worker_process` returned the stored id without checking that the process exists.

**Fix:** If the stored process does not hold its lock, the receiver checks it with a pidfd, which also shows a zombie.
It clears the id of an exited process, so that a later process with that id is not named. The status then has `null`.

**Cost and limits:** One `fcntl` for each held slot at each poll. The children are not named: their lock has no process id, and
finding them needs other users' `/proc/*/fdinfo`. The runbook says how to list them. Without `pidfd_open`, a zombie is named until it is reaped.

**Tests:** `StatusOmitsTheIdOfAnExitedWorkerWhoseChildKeepsItsFrame`.
