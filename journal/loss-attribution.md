# Which frame has caused a lost delivery

A frame must fail only through its own losses. Four fixes guessed the cause at the moment of a loss: from
the process id, from the consumer, and from the order of the abandonments. Each one either failed
[healthy frames](bug-exception-exit-abandons-healthy-frame-first.md) or
[stalled a receiver](bug-corrupt-burst-stalls-receiver.md). At that moment the evidence does not exist yet.

## The rule

The loss of a last delivery counts once nothing else in its process explains it (`LossEvidence`):

- Every frame that the process held at the same time has been released.
- If the process had abandoned a frame before, and so may have been exiting, the worker has continued: the
  consumer that abandoned this frame has asked for another, or its thread has created a new consumer. Or the process has
  [abandoned this frame again](bug-corrupt-frame-ends-all-threads.md), neither time as part of a batch.

Until then the frame waits, and others do not. If the answer is no, it is offered again: in isolation at
once after an exit or an abandoned batch, and after `max_delivery_count + 1` such losses if its workers continue.

## Options

The numbers are from `tests/unit/receiver/loss_attribution_test.cpp`, with 300 seeds for each style.

| Option | Verdict |
|---|---|
| Count an abandonment if the process lives a while longer | Rejected on paper. An exit can take any time, and a worker that catches an error can abandon a whole batch. |
| Count it if its thread differs from the other frames' | Rejected on paper. A supervisor can cancel healthy threads. |
| Take overlap from the receiver's poll alone | A worker with one frame acquires the next before the poll, so its frames seemed shared, and new frames waited. Consumers now store the order. |
| Treat a consumer that abandons a batch like independent threads | Corrupt frames stayed for six deliveries and filled the slots. With fixed pairs, a healthy frame failed in 40 of 1,500 runs. |
| Take any new consumer as evidence that the worker has continued | A supervisor cancels healthy threads and then starts new ones. Only a consumer of the same thread counts now. |
| Count a repeat only if the process has lost no other frame, or has released a later one | Removed: [two adjacent corrupt frames](bug-adjacent-corrupt-frames-stall-worker.md) held up the frames whose release was the evidence. |
| Do not count a repeat if its consumer is new and another loss has followed its creation | Removed: it protected [cancelled frames](bug-healthy-frame-fails-after-other-abandonment.md), but a worker that replaces each ended thread had 2 and 4 of 60 frames dropped. |
| Offer the next last delivery as soon as one is lost | Rejected on paper. The exiting process takes it each time, so a frame that was lost that way goes first. |
| Count a loss once the frames that were lost with it are released | Only after an isolated delivery. Otherwise one kill would count against the last frame of its batch. |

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
continues after an error and exits later, and none in the six other styles of that measurement. If each error
replaces the thread, a few of 90 runs do.

No rule is complete here. With five corrupt frames and a healthy one in six slots, every pair is lost,
wherever the healthy one is. The receiver must give up a frame without evidence, or stop.
