# Redeliveries are serialized, and wait outside the slots

This replaces [loss attribution](loss-attribution.md).

## Problem

A corrupt frame ends every delivery of its worker's process. Release 0.3.0 inferred which frame was the cause from what
the process's threads did next, with 440 lines in three modules and about 400 in the slot table and the client. Each
inference had a counterexample, and seven known issues remained. Frames kept their slots while the receiver waited for
evidence, and new frames waited for isolated deliveries, so a small farm dropped healthy frames.

## Rules

1. Every lost delivery counts, in one counter per frame in the log (`DeliveryCounter`).
2. A receiver offers one frame with a loss at a time (`RedeliveryQueue`). New frames never wait.
3. While under half of the slots are free, a waiting frame becomes its owner's own backup, and leaves its slot (`FrameRequeuer`).
4. The limit doubles for a frame that was lost while the receiver had another frame with a loss.

Rule 4 and the delay of rule 2 were revised later; see [exclusive losses](#exclusive-losses). The next three sections describe the first version.

## Measurements

The worker model is `tests/unit/receiver/loss_attribution_test.cpp`: the production receiver with 6 slots, a stand-in for the
scheduler, a frame every 0.2 s, and 0.2 s per write. The table has dropped + failed healthy frames of 80, with 8% corrupt
frames, as the mean of 100 seeds.

| Worker | 0.3.0 (*) | Rule 1 (*) | Rules 1, 2 (*) | Rules 1, 2, 4 | All rules |
|---|---|---|---|---|---|
| One frame at a time | | | | 8.6 + 0 | 0 + 0 |
| Prefetches | 1.6 + 0 | 0.3 + 1.9 | 14.0 + 0.1 | 32.5 + 0.02 | 0 + 0 |
| Takes only pairs | 32.1 + 0 | 0.8 + 1.1 | 15.7 + 0.2 | 32.9 + 0 | 0 + 0 |
| Four threads | 9.2 + 0 | 2.5 + 2.2 | 11.6 + 0.03 | 27.9 + 0 | 0 + 0 |
| A stop flag | 33.4 + 0 | 26.1 + 2.6 | 30.6 + 1.0 | 42.5 + 0.01 | 10.5 + 0 |

(*) From the design's prototype; not measured again.

Rule 3 is the whole gain. Without it, as with a full backup disk, the other rules drop more than 0.3.0 did.

## What it costs

- A corrupt frame that shares a loss ends up to 6 workers per receiver, not 3. Two corrupt frames can end all 12 threads of a
  process that replaces none.
- A receiver makes at most two failing redeliveries per second. Twelve corrupt frames on two receivers were still not all failed after 25 s
  (simulator seed 696 at the time), so the simulator's liveness limit now includes that rate.
- On one receiver, a healthy frame can fail if each redelivery meets a new corrupt frame. The next table counts the runs with
  such a frame, for saturated workers with up to 20% corrupt frames and a burst of up to 8. The tests of 0.3.0 required none.

| Error style | `max_delivery_count` 1, 2, 3 (30 runs each) | Four threads, limit 3 (90 runs) | The same without rule 3 |
|---|---|---|---|
| Crash, unwind, abandon, replace the thread | 0, 0, 0 | 0 | 0, 0, 0; 0 |
| Delayed exit | 1, 0, 0 | 0 | 0, 2, 0; 0 |
| Catch, then exit | 0, 0, 0 | 2 | 2, 2, 0; 0 |
| Stop flag | 5, 2, 0 | 6 | 9, 10, 3; 28 |
| A supervisor restarts all threads | 2, 0, 0 | 0 | 1, 3, 0; 0 |

The prototype had found none with a limit of 2 or 3. If an exhausted frame starts anew once, as on a second receiver with the
same load, the delayed exit and the stop flag have none; the other styles were not measured that way.

## Options tried

| Option | Result |
|---|---|
| Strict FIFO order, also after a timeout | Without rule 3, a worker that takes only pairs gets the same pair again and again: a healthy frame failed in 7 of 90 runs. With a rotating choice after a timeout, in 1. Kept the rotation. |
| A loss is also shared if it follows another frame's loss without a release in between | No figure of the second table changed. Dropped. |
| Requeued frames count as present for rule 4 | 2 fewer of 810 runs had a failed healthy frame. Kept. |

## Exclusive losses

The first version passed only with loosened tests. Its three defects had two causes.

| Defect | Cause |
|---|---|
| Healthy frames failed on one receiver | The invariant was false for a process that stops slowly. In FIFO order, a healthy frame followed a corrupt one into each stopping process, 0.5 s after its loss. |
| Each frame of a burst ended 6 threads | The presence of another frame with a loss doubled the limit, even if the two never met again. |
| Ten corrupt frames on two receivers needed 35 s (simulator seed 696) | That doubling, and a pause of the whole queue after each loss: 12 × 0.5 s per frame. |

The revision classifies each loss by facts that the receiver has, and by one that the worker declares (`SlotHeader::is_abandoned`, at
the offset where clients of 0.3.0 store their abandonment number). A loss is shared if another overlaps its delivery, or if it follows an
abandonment within half the worker timeout. A delivery that can exhaust its frame waits for the end of that period. Its loss counts once the
overlapping deliveries have ended, and exhausts the frame only if it is not shared. The doubled limit remains as the bound for workers that
never lose a frame alone. The steps, each on top of the earlier ones, with the tests' 90 seeds:

| Step | Result |
|---|---|
| Exclusive losses, and a delay per frame instead of per receiver | A burst of 8 ends 3 threads each. Stop flag: healthy frames fail in 2 runs, with limits 1 and 2. Pairs without a requeue: they fail too. A burst of 2: 4 threads. |
| Four times the limit for all shared losses | No failure with the stop flag, but a corrupt frame ends a prefetching worker 12 times per receiver, and pairs still fail with limit 1. Not kept. |
| The bound is at least 6, and the wait is limited from the period's end instead of from its own start | No failure with the stop flag. |
| After a timeout, choose the frame least often lost with the held one, instead of rotating | Pairs: still 5 healthy frames of 1,311 fail. One met six different corrupt frames in a row. |
| A frame also waits after its own abandonment | A burst of 2 ends 3 threads each. It also covers idle threads that abandon a healthy frame in turn while their process stops. |
| A pause of the whole queue after every loss, as before | It removes 4 drops (in 270 runs with 8% corrupt frames) that the delay per frame had added, but is the cause of the slow seeds. Not kept. |
| That pause only after a shared loss; a loss of two redeliveries doubles the bound again | No drop, and no failed healthy frame in any test. |

With 90 other seeds (1000 to 1089), no healthy frame failed either. One assertion did: in one run with two corrupt frames, one ended 4 threads.
Simulator seed 696 now ends after 6 s instead of 39 s, with 61 lost deliveries for its ten frames.

What remains:

- The bound is statistical. A healthy frame still fails if a new corrupt frame ends each of 6 deliveries. Only withholding new frames
  would exclude that, and 0.3.0 showed its cost in drops.
- A corrupt frame ends a prefetching worker 6 times per receiver (0.3.0: 3), because it is never lost alone. Losses in different processes
  count as shared too: a pool can kill all its processes after one error.
- A worker that abandons frames gets the last delivery of each after half the worker timeout, not after 0.5 s.

## Why the receiver fences itself

A move needs the leader's fence, a confirmation and a timeout. A requeue needs none. The frame stays in the queue while its file is
written, so a slow disk delays nothing. Once the log lists the backup as saved, the receiver stops offering the frame and names
that backup in its request. The log refuses a request from an older incarnation, from before the frame's latest save, or for a discarded
backup, and only in those cases does the receiver offer the frame again.

The own backup takes the role of the slot: it counts neither as one of the two backups, nor as a copy on another host.
Otherwise the senders would release a frame whose only file is on one machine.

## Rules in detail

### Redeliveries

A receiver notices a lost delivery within 1 s. The loss is *shared* if it may have the cause of another:

- Another frame is lost during the delivery, or in a delivery that was open at its end.
- A worker has abandoned a frame within half the worker timeout before, so its process may be stopping. An exit starts no such period.

The receiver offers the frames with a loss one at a time, in FIFO order. A frame waits until a worker has the buffer open, and then 0.5 s;
after a shared loss, all of them do. From delivery number `max_delivery_count` on, it also waits for the period after an abandonment, which
further ones extend by at most its length. If a worker holds a redelivery for half the worker timeout, another is offered too.

While under half of its slots are free, it writes each waiting frame as its own [backup](../docs/operations/backups.md), and frees the slot.
Such a *requeued* frame has no owner, and gets ordinary backups. It is assigned before any new frame, within credit, to a
receiver without another redelivery. A receiver requeues at most four frames per slot.

### Failing workers

The log counts each frame's losses, across requeues, refetches and the moves from a blocked receiver. At its limit the frame is
*exhausted*, and moves to another receiver. It [fails](../docs/reference/configuration.md#failed-frames) when it is exhausted again.

| The frame | Limit, at most 255 |
|---|---|
| Normally | The first loss from number `max_delivery_count` on that is not shared |
| Has only shared losses from that number on | `2 × max_delivery_count` losses, at least 6; twice that if it was lost together with another redelivery |
| Ends the receiver with the worker, or is fetched again | `4 × max_delivery_count` deliveries |

The count restarts when the frame moves as exhausted, or leaves a retired receiver or one whose fetch has stalled. A receiver that is known
to fail healthy frames does not count as the second.

It fails on one receiver only if the run has no other that works, if none has taken any of that receiver's frames for 30 s, or if such frames
fill every slot of the farm.

A frame counts against a receiver that it leaves as exhausted, or as requeued after `2 × max_delivery_count` consecutive losses there.
When two such frames are reconstructed elsewhere, and the receiver has reconstructed none in between, it is reported as `workers_failing` and drained, and its queue moves. The drain takes place
only if the other receivers' capacity exceeds the frame rate and they have a free slot, and ends if that
is no longer so. `tfb undrain` or a restart of the receiver also ends it.
