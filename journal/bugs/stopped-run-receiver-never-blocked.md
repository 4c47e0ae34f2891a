# A receiver without a worker kept the frames of its stopped run

**Found by.** An independent tester, a model.

**Symptom.** If all receivers of a stopped run were assigned to another run, one without a worker was never blocked, and never joined that run.

**Cause.** `WorkerMonitor` compared its stall with the partition's available receivers. With none, or only itself, that was a stall of the farm.

**Fix.** A partition without an active run or an available receiver is compared with the receivers of all runs.

**Cost.** None.

**Tests.** `SavedFrameOwnerTest.LastReceiverOfAStoppedRunIsBlockedWhileAnotherRunWorks`.
