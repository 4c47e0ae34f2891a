# Claims and verdicts for the copies of lost decisions

This replaces the orphaned frames of [lost-decisions.md](lost-decisions.md). The senders' half is in
[history-summaries.md](history-summaries.md).

## The problem

In release 0.3.0, a receiver delivered by itself a frame that a recovered log could not express, and positions with a wall
clock decided whether the frame conflicted with the log. Its known issues followed from that:

- A late frame was delivered as the frame of a later run with the same id, while that run's start was open.
- A frame was deleted if its lost save had never reached its receiver.
- A delivered frame was missing from the report if its receiver reached a follower first, or the leader failed.

## Options

| Question | Rejected | Chosen |
|---|---|---|
| Who decides about a copy? | The receiver, from a replica's list of conflicts. No log has that decision, so a failover loses it | The leader. Every report repeats the claim until a committed view lists the copy or has its verdict |
| What shows that a copy is the log's frame? | The run's `run_uid` alone: wrong bytes in 135 of 3,000 histories of the design's model | The digest as well: none |
| What permits a deletion? | The frame's absence from the state | A release with this digest, which the leader looks up in its ledger |
| What becomes of a frame whose id has an outcome, or is beyond the end? | A raised end, which changed final reports | A late frame, outside `total` |
| How is an adopted backup delivered? | A loader in each holder, so each holder delivered it | Like any saved frame, by an assignment |

The rejected options are those of 0.3.0, except the second, which was only modelled.

## What the first implementation missed

It landed with five unit tests in place of several dozen. Tests of each verdict and of restarts, and a stricter
[simulator profile](recovery-profile.md), then showed these defects:

| Defect | Found by | Fix |
|---|---|---|
| An unregistered receiver journals no view, but accepts no lower position after one. It presented its journal's point, so a log that had lost that view continued below it, and the receiver ignored that log until its restart | 3 of about 10,000 seeds | It presents the later of the two points |
| A conflict stayed in the log after a later summary or claim had resolved it. A late sender then wrote the piece of a listed frame to a file, so the frame could not be fetched | 5 of 1,000 seeds | A frame that the log lists, with its run's senders, is no conflict |
| The same after the frame's release, which left a needless file | 3 of 1,000 seeds; 4 of 10,000 where the summary followed the release | A released frame is no conflict |
| A superseded process exited before it had written a claimed slot to its file | A unit test | It waits for its claims |
| A backup, or a slot that a worker held, kept the verdict of a log that was then lost. The next log never heard of that backup | Unit tests | A loss clears the verdicts |

## Cost

A claimed slot gives no credit, and its frame waits for the leader, also where it could have been delivered at once. A release
that only a summary's range records has no digest, so a copy of that frame stays as a file although it was reconstructed.
