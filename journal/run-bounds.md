# One definition of a run's bounds

## Problem

Readouts send no watermark, and the API allows unordered and sparse ids. The end of a stop, the boundary of a restart, the inherited drops
and an active run's report each had their own test of which ids are real. Twelve known issues were counterexamples or side effects. In a
sweep of 24,000 default seeds from 31,000,000 before the change, five failed at a bound: two with an id dropped twice, and three with a
saved frame outside its run. The two of those three that were traced had a single frame next to a jump.

## Options

| Option | Result |
|---|---|
| Watermarks and barriers | Rejected on paper: existing readouts send none, and a barrier cannot wait for the dead sender that is being excluded. |
| More plausibility tests | Four earlier fixes had each moved the guess. |
| The last 16 ids, isolation and an anchor ([protocol](../docs/internals/protocol.md#runs)), with `finish_run` for readouts that know better | Chosen. |

A real frame without a neighbour still equals a stray one. The simulator's checker now accepts such a frame outside its run, if it is saved.
So the traced seeds of that kind pass through a looser rule, and not through a fix. The checker also lets the next run save an id that was
dropped beyond the boundary, but no longer accepts a second drop of a far or stray id.

## Where the first design changed

These follow from reading the code. The rejected forms were not built or measured, except for the last.

- **Late ids.** Sixteen late frames fill the window, and a hole then hides the saved frames above it. A tolerance in frames or seconds was
  what made a near stray block `--last-frame-id`. A gap is now passed if more frames follow it than it has ids, which needs no constant.
- **The only id of a series** is "sparse", and would move a boundary anywhere. That loses every lower frame, so it moves only an end.
- **Attempts beyond the end.** Letting them finish after the stop would change the senders, the tracker and the state. The stop waits for
  them instead, within the drop age for which it could wait already. The frame is delivered in either case.
- **Dropping the frames of every blocking sender at its exclusion** would lose those of a sender that is only restarting. Only the frames of a
  sender that is up, with cut data paths, are dropped: they are complete, so they kept taking slots.
- **Unknown frames after a provisional stop.** At first, every id that a restarted sender had only in `sender.state` was unordered. A cluster
  test then got 0 drops in place of 10, although the monotonic clock had not ended. The state now stores the time of the last id, with an id
  of the clock. A replica's age of the stop counts as exact only if it served in the stop's term.

## Cut senders

An attempt ends at its first overdue piece, so it names one cut sender at a time. After 0.3 s of such stalls without a save, a leader with
automatic exclusion requests one path test. Senders that most receivers then cannot reach share the first one's failure time, with its
protection against shared faults. This is tested against modelled receivers only.

## For sender sets within a run

`RunBoundaries::plan_continuation` derives a boundary from a set of senders, and `Transition::drop_range` is the only code that drops, and so
inherits. With one run id, the history of that run already refuses a second outcome; only the voiding of drops beyond a boundary would be new.

## The rules in release 0.4.0

Run ids are unique, in any order. One log entry gives a run other senders from a frame id on, and revokes the
unsaved frames beyond it; their senders report them again. A saved frame keeps its set. For a restart, one entry
ends the run at a frame id and starts the next there. Both are then active, with disjoint frame ids,
until the first has every outcome. A sender assigns each piece to a run of that series by its frame id.
The next run *inherits* the saved frames beyond the boundary at once, and a drop only when it would drop that id itself. So no id is
dropped twice in a series, and no earlier drop discards a complete frame.

Only an id that most senders have moves the readouts' *position*. After a gap, the position is *confirmed* by the adjacent id if the gap
is at most 1,024, or else by 15 ascending ones; only then is the gap dropped. Of the last 16 such ids, in order of arrival, one is
*isolated* if no other is within 1,024. The *anchor* is the latest that is not; if all are, the ids are sparse, and it is the latest.

| Bound | Follows |
|---|---|
| A stop's end | The last id that most readouts have declared with `finish_run`, or else the highest of the 16 within 1,024 of the anchor |
| A boundary | The latest complete frame that is not isolated, and the higher complete ones up to 0.3 s beyond the furthest readout, in steps of at most 1,024 |

Both are at least the confirmed position. They extend over adjacent known ids, over a gap before a longer sequence of frames, and over
the incomplete frames that most readouts have passed.

A stop waits, for at most 1.7 s, until half of the senders have a current report and every complete frame beyond the end has an outcome.
An end that the operator gives is only planned, until
the log records that the readouts have reached it. One that is set while most senders are down is
provisional. The run is stopped when every id up to it has an outcome. Pieces of a
run that has not started yet are held for 1.85 s.

## What no protocol can decide

In each row, two histories give the cluster the same input up to the moment of the answer, and need different answers. Only the readout or the operator can
tell them apart, and each row has the declaration that does.

| Limit | The two histories | Declaration | Answer without it |
|---|---|---|---|
| A planned end waits | The readouts have ended early, or they pause and will go on. A producer's exit proves nothing, because it may restart. | `finish_run`, `--readout-ended` | None: the run stays `stopping` with `is_end_planned`, and the wait names the option. |
| A near or repeated stray id moves a bound; a far real frame is outside the run | Every readout publishes the same ids, once as real frames after a gap, and once by mistake. | `--first-frame-id`, `finish_run`, `--last-frame-id` | Every saved frame is delivered, and is in the report or its `saved_beyond_end`. The gap's drops can be of ids that the detector never had, so [the bound is marked](bugs/inferred-bounds-unmarked.md). |
| After a stop without the senders, a piece is `outside_run` and its frame later `missing_piece` | One sender returns with a piece beyond the provisional end. The absent readouts have reached that id, or have not. | `--last-frame-id` | The piece is due in 2 s, and `outside_run` says nothing about its frame. The report is not final until the end is. |
| Such a frame is `unknown` | The piece preceded the stop, or followed it, and the clock that would order them has restarted. | `--last-frame-id` | `unknown` |
