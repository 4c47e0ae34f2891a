# A monitor counted as a worker

**Found.** A model that compared the documents found that the changelog lets a redelivery wait for a
worker, and the manual for a worker or a monitor.

**Cause.** Both took the same lock. So `tfb record` also hid the absence of all workers from the
scheduler.

**Fix.** A monitor takes another lock.

**Cost.** None. A monitor with the library of 0.2.0 still counts.

**Tests.** `NeitherAMonitorNorTheChildOfAClosedConsumerCountsAsAWorker` in
`tests/unit/client/fork_test.cpp`.
