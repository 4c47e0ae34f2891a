# A healthy frame failed when a supervisor cancelled it

**Found by:** An independent tester, a model.

**How it showed:** A corrupt frame ended its thread, and a supervisor then cancelled the other threads. A healthy frame
with its last delivery ended `failed` if the supervisor started new threads, or if the receiver restarted meanwhile.

**Cause:** A new consumer counted as [evidence](loss-attribution.md) that the cancelled worker had continued. A restarted
receiver had forgotten which processes had lost a frame.

**Fix:** A new consumer is evidence only on the thread that has abandoned the frame. A starting receiver reads the processes from the slot headers, and does not take
the loss of a delivery that began before its start as proof.

**Cost:** A corrupt frame that a worker holds during a restart can get one more delivery.

**Open:** A process that cancels a healthy frame twice in a row, the second time on its last delivery, fails it. That happens with a supervisor that
restarts all threads, and with idle threads that see a stop flag in turn. The frame stays in the quarantine directory. The
receiver sees the same events as for a corrupt frame that ends its threads, and each condition that spared the healthy frame
[made other workers drop frames](loss-attribution.md#options). Such a supervisor also makes new frames wait, because
its cancellations share the losses. With 4 threads, up to 20% corrupt frames and 130 frames, in two runs each:

| Version | Failed healthy frames | Dropped frames |
|---|---|---|
| 0.2.0 | 12, 15 | 4, 4 |
| A repeat by a new consumer after another loss does not count | 0, 0 | 52, 54 |
| Every repeat counts (chosen) | 2, 3 | 31, 45 |

**Tests:** `KnownIssueHealthyFrameFailsIfOneProcessCancelsItRepeatedly` and `KnownIssueNewFramesWaitIfAllThreadsRestart` are expected failures.
The fixes have `RestartedReceiverKnowsThatAProcessMayBeExiting` and `NewConsumerShowsASurvivalOnlyOnTheThreadThatAbandonedTheFrame`
in `tests/unit/client/worker_process_test.cpp`.
