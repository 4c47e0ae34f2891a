# Schedulers that were cut off from the nodes retired every job

**Found by.** An independent tester, a model.

**Symptom.** After 8 s of such a partition with `retire_after_s = 5`, all healthy jobs exited with 4, and every later frame was dropped.

**Cause.** The leader kept its majority, so the time counted as service, and as each job's silence.

**Fix.** A job's time restarts while the leader hears none of several receivers, or under half of both the receivers and the senders. A job
whose connection closed just after a report has exited, so its time always counts. A majority of the receivers alone was rejected as the
condition: the loss of most racks must still end in retirements.

**Cost.** If every job vanishes silently, their retirement comes `retire_after_s` after the next receiver is heard.

**Tests.** `JobMonitorTest.TimeInWhichTheLeaderHearsNoReceiverRetiresNoJob` and `LeaderThatHearsOnlyOneOfSeveralJobsAndNoSenderRetiresNone`.
