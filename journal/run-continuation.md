# Changing the senders of a run, and of the cluster

## Problem

A dead readout node drops every frame. `run restart --exclude` stopped the run, waited 1.7 s for its
outcomes, and started the next at the old end. The readouts had stamped those 1.7 s with the old run id,
so the new run dropped them and named every sender. Nothing could include a sender again. A free-running
counter made a default start record millions of drops. An edit of the cluster file changed the names in
old reports, because the ledger has only positions.

## Options for the switch

Only the last was built; the others were rejected on paper.

| Option | Result |
|---|---|
| Keep the run id, and give the run sender sets by frame range | Simplest for readouts. But `run restart` is documented to start the next run, and a script that then stamps that id would lose all data. Reconstruction could no longer rely on one sender set per run. |
| Stop, drain, start, with an alias for the old id | A frame is on the wire for up to 0.7 s, and one retry would hold all later frames for up to 1.7 s. |
| One entry ends run N at frame B and starts N+1 there; both are active; the frame id selects the run | Chosen. Either stamp is valid, and the policy needs only `get_run(frame_id)`. |

At 240 x 1,400 with `auto_exclude_after_s = 3` (`scenarios/auto_exclusion.toml`, on a 32-core machine
with a load average above 100 from other work), a wiped sender cost 786 frames, which is 2.2 s. The runs
after the exclusion and after the inclusion dropped none. An isolated sender cost 799 frames.

## What was wrong on the way

- **Taking over all young frames.** The next run first took the last 0.85 s of frames that waited for
  the dead sender. On a farm with 72 slots, that backlog caused 50 `no_credit` drops in the new run.
  Limiting it to half of the slots without a saved frame still left 8, because the old run's early
  attempts hold slots. It now gets half of the slots that are really free.
- **Rejecting an excluded sender's pieces at once.** A sender that learns of its inclusion late would
  have rejected pieces beyond the boundary. It now keeps each until its frame's outcome.
- **The boundary as the stop's end.** An overflow can drop frames ahead of a hole, and the next run then
  decided them again (1 of 1,500 simulator seeds). Another seed never stopped: a gap in the old run was
  dropped in the name of the new run's senders, none of which it had.
  Of 35,000 further seeds, three never stopped because a drop for lack of bandwidth named only senders of
  a later run. Four decided a far id in two runs. The boundary now also follows the readouts' latest ids;
  if those are unknown, or the id is a stray one, the first drop stays beyond the end of its run.
- **Membership from the latest run only.** A sender that was down during its exclusion told its readout
  `saved` for pieces that no frame contains. The state now lists the runs that exclude each sender.
- **Expecting every readout to agree with the ledger.** A cut-off sender reports `scheduler_unavailable`
  for frames that are then saved without it. That is true of its piece, and it cannot know more.
- **Trusting the catalog's links.** The fuzzer made a cycle of runs, and the sender looped.

## The start

The leader could ask the senders for their current frame id, but a readout may publish nothing before
the run is active. So the start stays open, frames are built meanwhile, and the first frame id is fixed
when the first drop would be due. Fixing it at the first complete frame would discard an earlier one
that arrives out of order.

## Sender identity

Ids assigned by name in the log would never move, but reconstruction programs are promised the position
in the cluster file. Ids therefore stay positions. The state renumbers by name when the file changes and
keeps each unreleased frame's original ids, and reports translate each record by the list of its time.

## Who is blamed for a frame that few senders have

Always blaming the minority is wrong when most readouts have died, or are late. The holders are blamed
only if more readouts keep publishing lower ids and have not paused just before, or if the holders have
gone back to lower ids themselves.
