# Restoring lost decisions from summaries

This replaces the replay of [lost-decisions.md](lost-decisions.md).

## The problem

Release 0.3.0 replayed the senders' journals as ordinary commands. Eight of its known issues came from what that had to
infer, and each fix had added a counterexample:

| Inference | Counterexample |
|---|---|
| The wall clock in a term's first position orders two histories | A clock that is behind, or a high frame rate: a node missed the loss, or put its frames into another run |
| A lost run has the log's sender list or the present one | Two changes of the list: swapped sender ids |
| A frame that a checkpoint lacks is released | A checkpoint had room for 4,096 frames, and the farm has 8,400 slots |
| A save can be repeated on its owner | Released frames filled the slots, and the later saves were refused |
| A late frame shows where its run ended | A stray id added 10^9 `unknown` frames to a final report |

## Options

| Question | Rejected | Chosen |
|---|---|---|
| Which history has a node seen? | Positions and clocks | A random epoch id for each term and restoration |
| Who knows a release's result? | Only the sender that saw it. Two senders at one point then have different summaries, and a restart loses the results | The replicated state, as ranges, so each snapshot has them. The highest point of a history contains all others, and the leader reads one summary per history |
| Has the log released this frame, or another with its id? | A ledger query per frame, which makes the merge asynchronous | The summary has each save's position. A log that has that point has had that digest. For frames from other histories, the state keeps the latest 16,384 released digests |
| Who owns a restored frame? | Its former owner, which needs receiver ids, slots and their limits | Nobody. A claim or an ordinary assignment gives it one |
| What does a sender do with a saved piece that the log cannot list? | Hold it until `tfb abandon`. One held piece stops a readout's ring, so all later frames overflow, and no command could read the piece | If only the id's outcome is in the way, the frame is restored as late. If another run or unreleased frame is, the sender writes a file |
| One entry or several? | One, which has no bound | Entries of 64 KiB between `BeginRestoration` and `EndRestoration`. No node is served in between, and the next leader plans again from any prefix |

Only the chosen options were built.

## What the first design missed

- "A summary extends the log if its epochs contain the latest merged summary" fails at the second rollback: a merged point is of
  another log, so no later summary has its epoch. The lineage therefore also has `restored_points`.
- A replica checks the point of a subscription, which can be old. So the sender checks each snapshot and each batch against its own point too.
- A receiver's claim can reserve a run before any sender returns. If that run were final and empty, the senders could not restore its
  outcomes. Its end is provisional, and a summary completes it.

The first 500 seeds of the simulator's `recovery` profile showed four more defects: a fetch for a reserved run had no senders (11 seeds),
a piece of a lost run got the outcome of the run that reuses its id (1), a drop erased a late frame (1), and a process took a registration of
another history for its successor's, because positions no longer order them (1).

## What failed

A survivor's last entry can be an uncommitted run start, whose `run_uid` differs from that of the start which the next leader
committed. That run's frames then become files. Discarding such a start at a forced recovery, like an outcome, also discarded committed
starts that the ledger had not yet written, and failed two cluster tests. Keeping the start instead left 3 of 80 seeds of
`SeededForcedRecovery` with a run that never ended. The missing fact was whether the start was committed: each entry now stores how many
of its predecessors were uncommitted at its submission (2 bytes). A start is discarded only if no later entry and no ledger record shows
its commit, and is then restored from the senders like any lost decision. That alone failed three cluster tests, in which a confirmed start was an idle
log's last entry. So the leader follows each start's commit with an entry, empty if necessary, and answers the operator after that one.
Undoing the run in the state was not built: the ledger would
have a run that never existed.

## Defects that later sweeps and history checks found

Each was a fact that the first design left to be inferred.

| Defect | The fact that is now stored or used |
|---|---|
| A continuation was restored without the link to its predecessor. A restarted sender resolved a stamped key to the earlier run, and released the last copy of a saved frame | The catalog stores the lost series of such a run |
| Frames that were reconstructed in a lost interval were in no report, if the run was stopped before the senders returned | A restoration records releases beyond a final end |
| An operator repeated a lost `run start`, which succeeded as a repeat of the restored run. The readouts began at their first id again, and a frame had pieces of both passes | A start is a repeat only if this log has the original's position |
| Only the latest run of a series counted as uncertain, so frames of the run before its boundary were dropped although lost decisions may have saved them | Every run of the series is uncertain up to the same end |

## Cost

The lost interval has ranges in the ledger, without attempts, responsible nodes or bytes. Frames that were in transfer end as `unknown`
also where a receiver could have shown that they were unsaved. At the full shape, a sender's journal grows from 0.66 to 2.27 MB.

## The rules in release 0.4.0

Each node writes what it is about to act on to `decisions.journal` in its data directory. The file is not synced, so it
survives a process restart, but a power loss only in part. If its header is invalid, the node logs `journal_damaged`,
keeps it as `decisions.journal.damaged`, and starts a new one. A new cluster needs empty data directories on its senders
and receivers too, or it restores the decisions of the previous one.

Positions repeat after a rollback, so each term and each restoration starts an *epoch* with a random id. A node presents
its *point*, an epoch id and a position. The point is lost unless the log has that epoch up to that position. A log
knows its latest 1,024 epochs (and since [epoch-branches.md](epoch-branches.md), the older ones by branch); the position in a journal of 0.3.0 or earlier is tested against the positions that the log has skipped.

After a forced recovery, and whenever a node presents a lost point, the leader waits 0.6 s for the nodes (after a forced
recovery, up to 3 s for a missing one). It then merges the senders' summaries, that of the most nodes' history first, and
records `decisions_lost`. Until then it decides nothing else, and such a node keeps its data.

A sender's *summary* has the epochs, the latest 64 runs with their senders' names, 16,384 ranges each of outcomes and
releases, and the digest and size of every unreleased frame. The journal has room for one frame per slot of the farm.

| Summary | What it adds |
|---|---|
| It *extends* the log: it contains the log's latest save, run start, change of the senders, or summary that extended it | The runs' starts, sender sets, continuations and stops, outcomes, releases, and unreleased frames |
| Any other | Unreleased frames, the releases of frames that both histories have, and runs with unused ids. Those are stopped; without a known stop, at their first id without an outcome. |

No outcome changes, nor the range of a stopped run, and a run whose id the log has with another `run_uid` is ignored.

| What the summaries say of a frame | Result |
|---|---|
| Saved and unreleased | `frame_saved` with the receiver `unknown`. The receiver that has it claims it. Otherwise another fetches it from the senders or a backup, and marks it as a possible redelivery. |
| The same, but its id has an outcome in the log, or is outside the run | The same, as a late frame, which the report lists outside `total` |
| The same, but another run has its run id, or another unreleased frame its ids | Each sender logs `piece_quarantined` and writes its payload to `quarantine/run-RUN-frame-FRAME-UID-DIGEST.piece` in its data directory. If that fails, it exits and keeps the piece. |
| Dropped | `frames_dropped` with the reason, without the responsible nodes |
| Saved and released | `frame_records_lost` with the outcome `saved` and the result, for a range, without attempts or bytes |
| Only that it was saved | The same without a result |
| Nothing, and it was in transfer, or no sender has a piece | `frame_records_lost` with the outcome `unknown` |
| No release, and no copy is left | `frame_released` with the result `unknown` |

A frame whose release no sender had received can be delivered again, marked as a possible redelivery. A restored release has no digest, so
a backup of that frame on a holder that was down stays as a file (`copy_quarantined`). The last three rows count as `unknown` in `tfb run report`. A process whose registration is lost registers again, and a worker
fault is detected again. Repeat a lost `drain`, `undrain`, `retire`, `abandon` or capacity change.
