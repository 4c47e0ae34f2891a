# The frames that a worker lost by `exec` were noticed after 20 s

**Found by:** An independent tester, a model.

**How it showed:** A worker with 2,000 frames replaced its program and worked on. The receiver noticed 64 losses per scan.

**Cause:** A regression of [the bound on lock tests](lost-batch-stalls-receiver.md). One live lock stood for all locks of a process, but `exec` drops
the locks and keeps the process id.

**Fix:** The lock of the process's oldest delivery stands for the others, because the deliveries of an earlier program are older. If any lock is lost
without a flag, the same scan tests all locks of that process. A healthy worker still costs one test, beside the 64 in rotation.

**Test:** `OneScanFindsAllLossesOfAWorkerThatHasReplacedItsProgram`.
