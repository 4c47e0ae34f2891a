# A long step of a replica cost an election

**Found by.** `./dev unreleased-frames`, from 100,000 frames.

**Symptom.** A retirement or a stall of the workers changed the leader without a fault. In two of three runs, the elections then repeated, up to term 73, and no leader remained.

**Cause.** Heartbeats were sent only between two inputs, and one input could take 0.5 to 3 s. The successor then read the same reports,
and repeated that step.

**Fix.** A second thread sends busy notices while the replica's thread computes; see [leader-threads](../leader-threads.md).

**Cost.** A leader in an endless loop is replaced after 174 ms instead of 30, and later in a state of over 15,000 frames. One system call
for each heartbeat, and a mutex for each connection's output.

**Tests.** `FailoverTest.*BusyNotice*`, `StepMonitorTest.*`, `MessageConnectionTest.*Thread*`, and the benchmark.
