# Which frame has caused a lost delivery

A frame must fail only through its own losses. Four fixes guessed the cause at the moment of a loss: from
the process id, from the consumer, and from the order of the abandonments. Each one either failed
[healthy frames](bugs/exception-exit-abandons-healthy-frame-first.md) or
[stalled a receiver](bugs/corrupt-burst-stalls-receiver.md). At that moment the evidence does not exist yet.

## The rule

The loss of a last delivery counts once nothing else explains it, or two of the frame's earlier losses (`LossEvidence`):

- Every frame that the process held at the same time has been released without a loss. Those frames do not matter if the worker has
  continued, and has abandoned this frame alone.
- If the process had abandoned a frame before, and so may have been stopping, the worker has continued. The
  consumer that abandoned this frame has asked for another, or its thread has created a new consumer. Or, after two abandonments,
  a consumer that already existed has acquired and released another frame, or the process has replaced all its consumers, or has outlived the worker timeout.

Until then the frame waits, and others do not. After the loss of a whole process or batch, the last delivery is isolated, and otherwise after
`max_delivery_count + 1` ambiguous losses. A worker that cannot process a frame alone gets elimination instead: the frame is the cause
once the others of one of its losses are released.

## Elimination

Isolation drains the worker, and [stalled one that waits for its next frame](bugs/corrupt-frame-stalls-prefetching-worker.md).
Elimination for all workers dropped fewer frames, but [failed healthy ones](bugs/elimination-fails-healthy-frames.md). So it applies at once only to a prefetching
worker, which shows itself by holding two frames at each release.

The table has the healthy frames of 80 that the model dropped (+ failed), with one receiver, 6 slots and 100 or 200 seeds. Each cell has
0.2.0's rule / isolation for all / elimination for all / the current rule. The first was emulated in the current receiver.

| Worker | 1 corrupt frame | 3% | 8% | 20% | 4 in a row |
|---|---|---|---|---|---|
| Prefetches, and exits | 0.0 / 54.0 / 0.0 / 0.0 | 0.0 + 0.1 / 29.6 / 0.2 / 0.2 | 0.4 + 0.4 / 44.1 / 1.6 / 1.6 | 2.9 + 1.3 / 47.7 / 16.2 / 16.2 | 0.2 / 58.2 / 8.5 / 8.5 |
| Only pairs, and exits | 0.0 / 17.3 / 0.0 / 14.0 | 0.3 + 0.1 / 19.8 / 1.1 / 18.3 | 3.0 + 0.5 / 36.8 / 7.1 / 35.1 | 11.0 + 2.5 / 46.5 / 27.4 / 46.3 | 4.8 / 62.8 / 45.2 / 60.2 |
| Batches of up to 3, and exits | 1.1 / 4.6 / 2.1 / 4.7 | 3.4 + 0.4 / 7.7 / 5.4 / 8.1 | 10.9 + 1.5 / 18.8 / 16.8 / 19.4 | 21.1 + 4.7 / 31.0 / 31.3 / 30.9 | 13.3 / 15.6 / 15.8 / 15.7 |
| Batches of up to 8, 32 slots | 0.0 / 0.0 / 0.0 / 0.0 | 0.0 + 1.7 / 0.3 / 0.2 / 0.4 | 1.3 + 5.7 / 3.7 / 4.8 / 3.9 | 11.6 + 9.9 / 15.3 / 22.5 / 15.6 | 0.0 + 0.5 / 0.1 / 0.2 / 0.2 |
| 4 threads, and exits | 0.2 / 1.1 / 0.3 / 0.9 | 0.6 + 0.2 / 2.8 / 1.3 / 3.3 | 2.5 + 0.9 / 8.4 / 5.8 / 9.2 | 7.3 + 2.7 / 18.7 / 17.4 / 18.6 | 4.2 / 7.8 / 7.3 / 7.5 |
| 4 threads that catch errors | 0.0 / 0.0 / 0.0 / 0.0 | 0.0 / 0.1 / 0.0 / 0.0 | 0.0 / 1.1 / 0.1 / 0.2 | 1.2 / 11.2 / 2.8 / 4.4 | 1.0 / 1.8 / 1.1 / 1.2 |
| Errors end their threads | 0.0 / 0.0 / 0.0 / 0.0 | 0.0 / 0.1 / 0.0 / 0.0 | 0.0 / 1.0 / 0.1 / 0.1 | 1.2 / 12.3 / 2.0 / 2.0 | 0.9 / 1.7 / 1.0 / 1.0 |
| Ended threads are replaced | 0.0 / 0.0 / 0.0 / 0.0 | 0.0 / 0.1 / 0.1 / 0.1 | 0.2 / 1.7 / 0.5 / 0.9 | 4.9 / 14.3 / 14.3 / 15.9 | 3.0 / 4.0 / 4.0 / 7.5 |
| A supervisor restarts all threads | 0.1 / 0.3 / 0.1 / 1.1 | 0.4 + 0.1 / 1.4 / 0.6 / 2.8 | 1.1 + 0.4 / 5.3 + 0.1 / 3.8 / 8.9 | 4.8 + 1.0 / 16.4 + 0.2 / 17.5 / 22.0 | 2.4 + 0.1 / 5.3 / 4.8 / 11.4 |
| The same, at once | 0.3 / 2.2 / 0.4 / 1.2 | 0.6 + 0.2 / 4.4 / 1.3 / 3.0 | 2.2 + 0.9 / 11.4 / 5.6 / 8.9 | 6.3 + 2.7 / 21.7 / 16.0 / 19.0 | 3.2 / 10.5 / 5.8 / 7.0 |
| Stop flag, then an exit | 2.4 + 0.3 / 8.0 + 0.5 / 2.9 / 6.6 | 4.8 + 0.7 / 11.5 + 0.8 / 7.5 / 11.9 | 10.1 + 2.1 / 22.4 + 1.4 / 17.4 / 22.1 | 18.4 + 4.7 / 31.0 + 1.9 / 32.7 / 32.9 | 6.7 + 0.5 / 16.9 + 0.3 / 21.3 / 25.0 |

No rule that needs evidence reaches 0.2.0 where corrupt frames are dense: every frame that waits for evidence keeps a slot.

The testers' workers on real clusters, mostly with one receiver and 6 slots. Each figure is one run: dropped frames (+ failed healthy ones).

| Worker, and corrupt frames | 0.2.0 | Isolation for all | Elimination for all |
|---|---|---|---|
| Prefetches: 1 of 100; 4 of 150; 10 of 150 | 0; 0; 0 | 43; 63; 76 | 0; 0; 0 |
| Replaces ended threads: 10 of 120 | 0, 0, 0 | 2, 1, 5 | 0, 0, 0 |
| The same, and the receiver is killed repeatedly | 0, 0, 0 | 2, 2, 2 | 7, 13, 6, 4 |
| 4 threads, and exits: 10 of 120 | 1 + 3 | 6 | 6 |
| The same on two receivers: 20 of 300 | 38 | 39 | 30 |
| A pool that cancels all tasks: 10 of 120 | 4 + 4 | 73 (0.2.0 then: 58 + 3) | 6 |
| Batches of up to 3, and exits: 10 of 150 | 10 + 3, 10 + 3, 5 + 2 | 32, 21 | 27, 26, 18 |
| The same, and catches the error | 9 + 3, 3 + 4, 3 + 1 | 27, 8 | 20, 16, 12 |
| The same, with a new consumer | 10 + 2, 10 + 3, 9 + 3 | 25, 18 | 17, 17, 19 |
| A supervisor restarts all threads: 6 of 130; 28 of 130 | 3 + 3; 6 + 12 | not run; 31 + 2 | 10; 32 |
| A stop flag at SIGTERM | 0 + 1 | 0 + 1 | 0 |
| An exception exits with 4 tasks: every fifth | + 7 | + 0 | + 0 |
| One thread: 8 in a row | 3 | 3 | 3 |
| Threads or tasks that catch errors, end, pause or create a new consumer: 15 other scripts | 0 | not run again | 0 |

A frame that ends workers with a slow restart still fails after 6 or 24 exits, and in 0.2.0 never.

| Variant of elimination for all | Verdict |
|---|---|
| No isolation at all | The same drops, but a frame followed a corrupt one into each stopping process until its total limit. |
| Require two unexplained losses, or the latest one | With a kill every 5 s and 3% corrupt frames, 0.2 instead of 0.3 healthy frames failed (isolation: 0.1, 0.2.0: 0.5), but 2.7 instead of 2.0 were dropped. |
| Do not wait for the others of a shared loss | More deliveries, and no fewer drops. |
| Separate the frames from their second delivery on | Better for pairs, worse for large batches. |
| Hold new frames only while a last delivery happens to be alone | No gain, and a prefetching worker lost more. |
| Wait for a worker's delivery for a multiple of the declared processing time | A worker that waits 0.3 s for its batch never got a frame alone: 27 instead of 16 drops in a burst. The measured time is used. |
| Let the client record that it waits in `acquire_frame` | Rejected on paper. Python, event loops and batch workers with a timeout all poll. |
| Take one later release by another consumer as evidence | A process that cancels its threads over 0.3 s failed healthy frames. |
| Count every shared loss as explained | A frame that moves after each exit got 26 instead of 24 deliveries. |

## Earlier options

The numbers are from `tests/unit/receiver/loss_attribution_test.cpp`, with 300 seeds for each style.

| Option | Verdict |
|---|---|
| Count an abandonment if the process lives a while longer | Rejected on paper. An exit can take any time, and a worker that catches an error can abandon a whole batch. |
| Count it if its thread differs from the other frames' | Rejected on paper. A supervisor can cancel healthy threads. |
| Take overlap from the receiver's poll alone | A worker with one frame acquires the next before the poll, so its frames seemed shared, and new frames waited. Consumers now store the order. |
| Treat a consumer that abandons a batch like independent threads | Corrupt frames stayed for six deliveries and filled the slots. With fixed pairs, a healthy frame failed in 40 of 1,500 runs. |
| Take any new consumer as evidence that the worker has continued | A supervisor cancels healthy threads and then starts new ones. Only a consumer of the same thread counts now. |
| Count a repeat only if the process has lost no other frame, or has released a later one | Removed: [two adjacent corrupt frames](bugs/adjacent-corrupt-frames-stall-worker.md) held up the frames whose release was the evidence. |
| Do not count a repeat if its consumer is new and another loss has followed its creation | Removed: it protected [cancelled frames](bugs/healthy-frame-fails-after-other-abandonment.md), but a worker that replaces each ended thread had 2 and 4 of 60 frames dropped. |
| Offer the next last delivery as soon as one is lost | Rejected on paper. The exiting process takes it each time, so a frame that was lost that way goes first. |
| Count a loss once the frames that were lost with it are released | At first only after an isolated delivery, because one kill would count against the last frame of its batch. |

## Workers that take only full batches

| Step | Runs of 300 with a failed healthy frame: batches of 2 or 3, up to 10% corrupt, crashes |
|---|---|
| Evidence from the latest batch only, frames in rotating order | 37 |
| Evidence from every batch | 30 |
| Fill the batch with a combination that has not been lost yet | 10 |
| Losses that an exhausted frame explains raise the limit; frames take turns | 7, none with `max_delivery_count = 3` |

Rotation repeated the same six batches. Offering the frame with the fewest losses first starved others.
Not charging the frames that only fill a batch gave 4 instead of 10, but removed their bound, and was not kept.

With pairs and every 5th to 14th frame corrupt, 4 of 600 runs still fail a healthy frame if the worker
continues after an error and exits later, and none in the six other styles of that measurement. Those figures predate elimination.

No rule is complete here. With five corrupt frames and a healthy one in six slots, every pair is lost,
wherever the healthy one is. The receiver must give up a frame without evidence, or stop.
