# Sender ids and membership follow the run descriptors

## Problem

A sender id is a position in the cluster file, and the state stores such ids in a dozen members. `ListSenders` renumbered each
member by hand, and missed those of a partition whose run had no frames. Membership had the same flaw: each sender's record listed
the runs that lack it, so a record that was created later claimed every run.

## Options

| Option | Verdict |
|---|---|
| Stable ids that are never renumbered | Not built. The id is also the piece id on the wire and in the workers' API, so every message would need a second one. |
| Renumber the missed members too | Not enough. It cannot repair a state of format 4, whose former list is gone. |
| Derive the ids of a stopped run from its descriptor | Chosen. `RunHistory` has the names of every run's senders, so one function, `map_stopped_runs`, both renumbers and repairs. An active or pending run keeps its ids, or the change waits. |
| Give a new sender a list of all earlier runs | Not built. It is still an inference from an absence, and leaves the states of format 4 wrong. |
| State both the included and the excluded runs in the snapshot | Chosen. `list_run_memberships` reads them from the descriptors, by name. A run in neither list is unknown: the sender keeps and sends its pieces, and reports `unknown` for a saved frame unless it has sent the piece itself. |

Runs of format 3 have no descriptor. The first term of format 5 stores their members once, in `SenderRecord::version3_run_ids`.

A stopped run without frames loses its removed senders. Keeping them would leave senders in `tfb status` for as long as that partition is idle.
One that is listed again returns to the run, because the descriptor still has it.

## The partition of a sender

It was derived from the order of the runs' starts, which an inclusion contradicts. It is now stored when a run takes the sender. A restoration
does not know that order, so ownership and a provisional end, which are exact, come first.

## Check

`find_stale_sender_id` compares every stored id with the descriptors. It skips the sets of single frames after a recovery, which may differ between copies of a run.
