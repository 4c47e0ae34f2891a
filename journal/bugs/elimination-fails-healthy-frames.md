# Elimination failed healthy frames

**Closed in 0.4.0:** [serialized redeliveries](../redelivery.md) replace the inference. A healthy frame can still [fail with corrupt ones](frame-fails-with-other-receivers-frame.md).
Tested by `ExitCountsForEveryFrameOfTheProcess`. What follows is the earlier state.

**Found by:** An independent tester, a model.

**How it showed:** Four regressions of the change that identified every corrupt frame by [elimination](../loss-attribution.md#elimination).

| Worker | Result | Cause | Fix |
|---|---|---|---|
| Has memory for one large frame, and is killed at the second | 8 to 11 of 200 frames failed, none of them corrupt | The release of the other frames shows only that they work apart. | A shared loss leads to an isolated delivery again, unless the worker prefetches. |
| Opens a consumer for each task, and a supervisor cancels all | 1 to 6 of 150 healthy frames failed | A consumer that was newer than the error counted as proof that the process was not stopping. | The process must have replaced all its consumers since it abandoned this frame. |
| A supervisor restarts its loops on a thread pool | 3 to 5 of 200 | The new consumer of a cancelled thread explained one loss, and any one loss was enough. | It takes the latest loss, or two, and none that was shared. That still failed 2 frames in one of three runs, so a new consumer is also no evidence if all had closed after several abandonments. |
| Four idle threads, and an error ends its thread | One corrupt frame ended all four | The receiver did not know whether the process had exited, so it offered the frame again after the timeout. | Consumers hold a lock of their process, so the timeout counts while it is held. |

A second tester, a model, found three gaps in those fixes. A consumer that never acquires hid the replacement of all others, so a corrupt frame got
24 deliveries: only consumers that ask for frames count now. A thread that opens a consumer for each task seemed stopped at the poll that its
constructor causes: the constructor now takes the lock. A stop also needs two polls in a row, and
a moment without any client no longer ends the wait; the first two alone did not help. The timeout counted only for a process's first corrupt frame: it now counts for each.
A forked child keeps the lock, and so makes its stopped parent seem to outlive the timeout.

**Cost:** Workers that lose several frames at once drop about as many new frames as with isolation for all: the supervisor on a
thread pool dropped 26 to 47 of 200 in seven runs, and failed none. A stopping process that outlives
the worker timeout [fails a healthy frame](healthy-frame-fails-after-other-abandonment.md), as in 0.2.0.

**Open:** If each cancelled thread creates its next consumer itself, 1 of 150 healthy frames still failed in each of two runs (2 and 7 with isolation for all).
Its calls are those of a thread that has handled its own error. Without that evidence,
such workers [dropped frames](adjacent-corrupt-frames-stall-worker.md).

**Tests:** `FramesThatCrashAWorkerOnlyTogetherDoNotFail`, `HealthyFrameDoesNotFailIfItsCancelledConsumerIsNewerThanTheError` and
`CorruptFrameEndsMaxDeliveryCountThreadsOfAnIdleWorker` in `tests/unit/receiver/loss_attribution_test.cpp`, and
`SingleEarlierOwnLossDoesNotMakeACancellationCount` in `tests/unit/receiver/receiver_test.cpp`, and
`NewConsumerShowsNoSurvivalIfAllConsumersClosedAfterSeveralAbandonments` in `tests/unit/client/worker_process_test.cpp`.
