# The next owner of a saved frame

## Problem

A saved frame without an owner waited in the `FrameAssigner` of one partition, which `get_serving_partition` chose from the run's partition
index. Nine cases on the real programs showed three faults of that design. The index is reused by later runs. The fallback, the partition of
the latest start, could be the stopped run's own. And the choice was made at a few events, each of which scanned all frames for every partition.

## Which receivers are a stopped run's

| Option | Result |
|---|---|
| Keep the index, and fall back to an active run | Rejected. A calibration that reuses the index still gets the physics run's frames. |
| Match the run's selector | Rejected. The usual selector is "all", which includes the receivers that `run unassign` gave to a calibration. |
| Store the run in each receiver that it has at its stop | Chosen: `ReceiverRecord::stopped_run_ids`. Only runs with unreleased frames are kept, and each stop prunes the lists. |

`OwnerRanking` orders the receivers: the run's own, those of an active run, those of a stopped run. A frame goes only to the best rank that has
a receiver which is in service, is not known to be down, and fits it. So full receivers make it wait, and dead ones do not. The queue, the
requeuer and the mover share that rule. A run that stopped before format 5 has no stored receivers once its partition is reused.

A move of an active run's frame never leaves the run: its owner still has the frame, and a corrupt one would crash another run's workers.

## The queue

`SavedFrameQueue` is outside the partitions, because a stopped run's receivers may be in several partitions or in none. It learns of frames from
`Effects::disowned_frames`, so only the start of a term reads all frames.

- A step tries only the receivers that have changed since the last one. Every 50 ms it tries all, for silences and backoffs.
- It visits a run's 16 oldest waiting frames, which may reserve extents, and then continues a bounded search from where it had stopped.
  An index by size would find a fitting frame at once, but a restored frame's size and source change while it waits. The price is about 12 s
  to pass a million frames that fit nowhere, by calculation.
- Saved frames precede new ones, so another run's backlog could fill every slot. It may take half of a receiver. That limit alone would starve it
  on receivers that are always over half full, as with one worker for each slot, so each also takes one such frame at a time.

## Other scans

Each registration of a job read every frame, to find the ids that frames without an owner still name. A job's record now lists the frames that it
has lost, and a registration drops those that have an owner again. A counter would be smaller, but six transitions would have to keep it exact.

`FrameMover` and `FrameRequeuer` visited every queued or requeued frame each 50 ms. They now visit 32 for each receiver (`sample_frames`).
