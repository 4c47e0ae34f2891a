# A healthy frame failed when a supervisor cancelled it

**Closed in 0.4.0:** [serialized redeliveries](../redelivery.md) replace the inference. A healthy frame can still [fail with corrupt ones](frame-fails-with-other-receivers-frame.md).
Tested by `DecisiveDeliveryWaitsForHalfTheWorkerTimeoutAfterAnAbandonment`. What follows is the earlier state.

**Found by:** An independent tester, a model.

**How it showed:** A corrupt frame ended its thread, and a supervisor then cancelled the other threads. A healthy frame
with its last delivery ended `failed` if the supervisor started new threads, or if the receiver restarted meanwhile.

**Cause:** A new consumer counted as [evidence](../loss-attribution.md) that the cancelled worker had continued. A restarted
receiver had forgotten which processes had lost a frame.

**Fix:** A new consumer is evidence only on the thread that has abandoned the frame. A starting receiver reads the processes from the slot headers, and does not take
the loss of a delivery that began before its start as proof.

**Cost:** A corrupt frame that a worker holds during a restart can get one more delivery.

**Second fix:** A process that cancelled a healthy frame twice in a row still failed it: a supervisor that restarts all threads, or idle threads that
see a stop flag in turn. A repeat is no longer evidence. The frame waits until [an older consumer continues](../loss-attribution.md#the-rule), or the
process is gone. A new consumer is no evidence if its thread has abandoned several frames, as an asyncio supervisor's does.

**Open:** A stopping process that outlives the worker timeout still fails it. Those are also the events of
a corrupt frame that ends the threads of an idle worker, which must not end all of them.

A supervisor with 4 threads, up to 20% corrupt frames and 130 frames:

| Version | Failed healthy frames | Dropped frames |
|---|---|---|
| 0.2.0 | 12, 15 | 4, 4 |
| A repeat by a new consumer after another loss does not count | 0, 0 | 52, 54 |
| Every repeat counts | 2, 3 | 31, 45 |
| An older consumer must continue (chosen) | 0 | 32 |

**Tests:** `HealthyFrameDoesNotFailIfOneProcessCancelsItRepeatedly`, `FrameThatThreadsAbandonInTurnWaitsUntilTheirProcessIsGone` and
`NewConsumerShowsNoSurvivalIfItsThreadHasAbandonedSeveralFrames`.
The first fixes have `RestartedReceiverKnowsThatAProcessMayBeExiting` and `NewConsumerShowsASurvivalOnlyOnTheThreadThatAbandonedTheFrame`
in `tests/unit/client/worker_process_test.cpp`.
