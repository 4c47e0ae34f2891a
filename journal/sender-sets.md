# Sender sets within a run

## Problem

One of four readouts omitted 9 of 10 pieces. That dropped 90% of all frames, and it was never excluded, because it did not
block every frame. Each exclusion and inclusion also took the next run id, so a site's run control had its next
`run start` refused. A repaired sender never returned by itself. Partial frames are not an option: a frame's senders must be
a committed fact before it is assigned.

## Where the set is stored

Only the last was built.

| Option | Result |
|---|---|
| Continuations with hidden run ids, mapped to one public id at the edges | Keeps all of `run-continuation.md`. But the id is in digests, buffers, backups and every record, and one public frame could get two outcomes. |
| A list in each frame's record | 480 bytes per frame at 240 senders, and the senders need the set of frames that have no record yet. |
| A step function from frame id to a shared list, in `RunInfo` | Chosen. Snapshots, descriptors and journals already carry `RunInfo`, so a recovery restores it with one command. The latest set is one comparison away. |

A plain list of boundaries is not enough. A stray id that every readout has published is saved beyond the boundary, with
the old senders, and may be fetched again. So a saved frame keeps its set, as a span of its own. The same holds for a frame that a
recovery restores from another branch. Beyond 256 spans, those without a frame are forgotten, and a piece for one gets `unknown`.

`run restart` and the sets share `prepare_sender_change`, which ends in either `ContinueRun` or `ChangeSenders`.

## What the same run id costs

An outcome is final within a run. A continuation voids the drops beyond its boundary; a set cannot. A readout that is 400 ids ahead
therefore costs the ids that it has published too early as well, where the automatic continuation built them. Withholding those drops
was rejected on paper: the sender would expire the pieces itself, and tell its readout `scheduler_unavailable`, which is false. The leader now
[discards such pieces](bugs/early-ids-stay-dropped.md) instead.

## Evidence

**For the fraction,** the drops that name the sender. They are committed, and already apply the rules of attribution, but come 1.7 s
late. A sliding window was rejected, because one burst of 0.2 s fills a tenth of a second-long window. A period instead begins with
a drop, ends when the share since then is below the limit, and must last for `auto_exclude_after_s`.

**For the return,** the sender compares its readout's pieces with the frames that are saved without it, and reports two counters.
Liveness alone would include a readout that still omits half of its pieces. Tracking an excluded sender's pieces in the leader would
put them on the path of every frame. A readout that stops when its run is not active could never prove its health, so the
run stays active for it. Hits and misses are both counted at the timeout: otherwise the first 0.85 s would show only hits.

The count of consecutive exclusions is in `RunInfo`, so the backoff survives a failover and a recovery. The timers do not.

## What was wrong on the way

- The restoration derived "this continuation changes the senders" from the latest set of the next run (seed 405 of the merger's test).
- The reconstruction emulator accepted an absent piece only under another run id.
- The simulator had no automatic inclusion in 240 seeds: its faults lasted 3 s, and its operator named every sender first.
  One seed in twenty now has 10 s of faults, an unreliable sender, and no operator.
- An exclusion dropped the frames of a sender that had restarted 40 ms earlier, because the receivers' reports of its outage looked
  like cut paths (seed 30001535).
- A boundary followed the latest frame to complete, so with pieces out of order it lay below saved frames (seed 40014513). Covering the
  frames that any readout's latest id has reached was not enough: with jitter above the period, all are below the highest frame (`--high-rate`
  seed 34). It now covers their skew too. Covering every frame within 1,024 would let one stray id delay an exclusion by that many frames.

## Result

`scenarios/unreliable_sender.toml`, three runs of an `-O1` build on 4 cores of a loaded machine: one run id, and 161, 163 and 167 drops of 7,000 frames.
Both senders returned by themselves. In the first, the readout that omitted half of its pieces left after 2.8 s, and returned 6.6 s after its fault.

## Detailed behaviour

The cases behind the rules of docs/operations/senders.md, as of release 0.4.0.

### Boundaries

| | Boundary |
|---|---|
| `exclude` | The present frame. The frames of the last 0.85 s that wait for the sender are built without it, as far as half of the free slots take them; older ones are dropped, and name it. If its data paths are cut, the unsaved frames that need it are dropped at once. The command refuses if another sender is down. |
| `include` | 0.6 s ahead. The command first waits until the sender is up, has a readout, and every ready receiver reaches it; with `--allow-unready-receivers`, one is enough. It refuses a sender that no receiver reaches. If all readouts have just fallen silent, it waits until 2 s after their last piece, in case they only stall. |

A frame beyond the boundary that is saved keeps its senders, and one that is dropped stays dropped.

| The sender's readout | Sees |
|---|---|
| After an exclusion | The boundary as `end_frame_id`. The run `is_active` until the earlier frames have an outcome. Later pieces get `outside_run`, or `scheduler_unavailable` while the sender is cut off. |
| After an inclusion | An active run, with the boundary as `first_frame_id` |

### Automatic exclusion

All three are off by default, because the following frames lack a piece. With `auto_exclude_after_s`, the leader excludes a sender that
has kept every frame from completing for this long: it is down or cut off, or its readout is silent, too late, skips every frame or uses other frame ids.
At 240 x 1,400 on one 32-core machine, a dead sender then costs 2.2 s of frames (`tfb-cluster run scenarios/auto_exclusion.toml`).

With `auto_exclude_loss_fraction`, it also excludes one that has cost that fraction of the frames for this long. The evidence is the
drops that name the sender, which follow their frames by up to 1.7 s. Overflows do not count, nor do faults that may be a receiver's.

- Until the sender returns, `tfb status` lists it, `tfb diagnose` has an active finding, and `TfbSenderExcluded` fires.
- The time begins again after a fault that more than half of the senders share. It stands still during a pause of the detector.
- A readout with other ids is excluded only if more than half agree with each other.
- A stall of reconstruction excludes no sender, also if it fills their buffers.
- While attempts stall and no frame is saved, the receivers test their data paths. All senders that most of them cannot reach are excluded together.
- A change of leader can delay an exclusion or an inclusion by up to its time again.

### Automatic inclusion

With `auto_include_after_s`, an automatically excluded sender returns once it has been *healthy* for this long, and passes the checks of `tfb run include`.
It is healthy while it is up, receivers reach it, and its readout publishes the pieces of the frames that are saved without it, within 0.85 s of
each save. It may omit half of its `auto_exclude_loss_fraction`. Its readout must therefore keep publishing, and still sees an active run.

Each further exclusion doubles the time, up to 64 times. That backoff ends once the sender has stayed in the run for the longest one, or with `tfb run include`.
A sender that `tfb run exclude` has named returns only with `tfb run include` or the next `tfb run start`.
