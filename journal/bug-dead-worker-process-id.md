# The status names an exited process as the hung worker (open)

**Found by:** An independent tester, a model.

**How it showed:** A Python worker with a process pool was killed while it held a frame. `status` and `diagnose` named
its process id, not those of its children, in 3 of 3 runs. Release 0.2.0 does so too.

**Cause:** `find_worker_process` returns the stored id without checking that the process exists.

**Fix:** Not attempted.

**Tests:** None yet.
