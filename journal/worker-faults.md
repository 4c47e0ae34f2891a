# Frames behind hung and failing workers

A hung worker kept its whole queue, and nobody was told. A node whose workers crashed on every frame
failed all of them and stayed ready. Both need a saved frame to leave a receiver that still runs.
`tests/cluster/clients/test_worker_faults.py` reproduces them: all six cases fail with the previous release.

## How a frame moves

| Option | Verdict |
|---|---|
| Clear the owner, as `retire` does, and fetch from the senders | Rejected on paper. If a sender has rebooted, the owner discards the only copy. |
| Make a backup, then promote it | Rejected on paper. It needs a disk and the senders' pieces, and leaves both copies on one machine. |
| The receiver gives frames back by itself | A late report can be applied after it has offered the frame again, so it could never offer it again, even without any target. |
| An attempt at the target, from the owner's slot; the owner changes at its save (chosen) | The attempt id fences the owner's confirmation, and a move can be cancelled at any time. |

## When a worker is hung

Three declared processing times would match the 1% tail of `high_utilisation.toml`, and cost healthy
receivers their turns. After six, a receiver with six slots is full anyway.

The clock for blocking starts when a frame is *queued*, not when the worker acquires one. By then every
other receiver has had a turn, so a stalled farm is visible even at a low rate. The end of a stall is the
harder case: the first workers to resume make all others look hung. Each therefore gets its timeout again.

A worker that is paused without a frame has nothing to release once its queue is gone. It shows its
return by reading the wake-up pipe, so no trial frame is needed.

One run with 24 senders, 1,400 receivers, 20 s rings and 20 workers paused at 8 s, on a busy machine: all 20
receivers were blocked by 36 s, no frame was dropped, all 22,143 were reconstructed, and the maximum
latency was 76 ms.

## What the simulator found

- With 3 of 8 receivers failing at 80% load, two were drained: the mean rate was still rising, and the
  rate of the last second dipped. The drain now compares with a decaying peak.
- A repaired receiver stayed drained while frames were refused (seed 259). Declared capacity is not
  enough: a drain also ends when no other receiver has a free slot.
- Seeds 1139 and 1831 stopped building. Last deliveries take place one at a time, and the next one was
  started by the view that followed a failure. An exhausted frame causes no view, so the others waited,
  and their slots counted as about to become free.
- A frame waited 30 s for a second receiver that was drained for failing frames (seed 12559).
- A backup was assigned to the target of an open move (seed 539).

After these fixes, 1,500 new seeds with long worker faults passed.

`max_delivery_count` applies per receiver. Splitting it, two and one, would crash half as many workers
with a bad frame, but one kill on the second receiver would then fail a healthy one.

## Rules in detail

### Hung workers

A receiver's *worker timeout* is six declared processing times, and at least 5 s:
`6 × frames held at once / capacity_hz`, or 21 s for one worker that needs 3.5 s. `tfb capacity` changes it too.

| Observation | Reaction |
|---|---|
| A worker holds a frame for the timeout | `tfb status` names its receiver, frame and process id. The id is that in the receiver's PID namespace, or `null` if the worker has none there. A worker in another PID namespace also gets `null` if its process has closed another client meanwhile. So does a worker that has exited, if its [forked children](../docs/guide/clients.md#forks-and-signals) keep the frame, and one that is paused between the two locks of a slot. `tfb diagnose` reports `worker_hung`, and [TfbWorkerHung](../docs/operations/runbook.md#tfbworkerhung) fires. The worker keeps the frame. |
| A frame is on offer for the timeout, and no worker acquires or releases any | The receiver is *blocked*: it gets no frames, and those that no worker holds [move](../docs/guide/workers.md#moves). This also covers absent workers. |
| A worker releases a frame, exits with one, or asks for one | The receiver is back in service. |
| Over three quarters of the receivers have been stalled for half as long | The farm is stalled: no receiver is blocked, until one timeout after the stall. |

The held frame is delivered again only when its worker exits, or after `tfb retire`, which accepts a
running receiver if it has a hung worker. If that worker resumes later, it finishes the frame too.

### Moves

1. The leader commits `frame_returned` and an assignment, within the target's credit. It uses no turn,
   and the oldest frame that waits for a move gets a free slot before any new frame.
   The target is the receiver with the fewest frames among those whose last delivery succeeded.
   One with a broken path to a sender is chosen only if no other is available, even a busy one.
2. The owner withdraws its offer and confirms the attempt. The target fetches the frame from the
   owner's slot, so a move needs neither the senders' pieces nor a backup.
3. With both reports, the leader commits `frame_saved`. Only then does the owner change. The target
   offers the frame, marked as a possible redelivery.

A queued frame that reaches its limit during its move is returned again, as exhausted.

A move is cancelled after 2 s without progress, or if either receiver restarts. The owner then offers
the frame again. After each cancellation, its moves copy from the next source: a backup, the senders, or its slot
again. A receiver takes part in one move at a time on each side.

A frame also moves if its owner lacks it and gets no byte of a copy that is available: for 10 s from the
senders, or from each holder in turn. The target then fetches it from that source.

The owner verifies a slot after it has sent it, and before it redelivers or quarantines it. If a checksum is wrong, it logs `frame_corrupt` and
fetches the frame again from the senders or a backup; a move then starts anew.
