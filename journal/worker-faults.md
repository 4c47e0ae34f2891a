# Frames behind hung and failing workers

A hung worker kept its whole queue, and nobody was told. A node whose workers crashed on every frame
failed all of them and stayed ready. Both need a saved frame to leave a receiver that still runs.
`tests/cluster/test_worker_faults.py` reproduces them: all six cases fail with the previous release.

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
