# A bounded lineage that forgets no election

## The problem

A log kept the ends of its latest 1,024 epochs, and every election begins one. A point of an older epoch counted as lost. So a node that had
been away for that many elections caused a restoration without any recovery, and a copy that old counted as another history.
[The bug](bugs/old-epoch-counts-as-lost.md) has the effects.

## Options

| Option | Why not |
|---|---|
| A larger bound, or none | Each sender's snapshot and journal has the lineage. An overloaded cluster has many elections a minute |
| Take every old position for one of this log | A node that has missed a rollback and 1,024 elections would discard its lost decisions |
| Ask the ledger before a restored frame is delivered | It mends one effect. The false `decisions_lost` and the wrong choice of history remain |
| **Merge old epochs into branches** | Chosen, and the only one that was built |

Only a recovery forks a log, and its Raft entry has random ids. The leader derives the high 28 bits of each epoch id from the latest such
entry of its log. Within one branch, the positions order all points. So a `PointSet` replaces the epochs beyond its bound with one end for
each branch. The latest 1,024 epochs are still compared exactly, which also detects replicas that resume from snapshots of their memory.

The leader reads its whole log for that entry. `get_committed_lineage` ends at the last command, so the first epoch after a recovery would
have had the old branch.

## Limits and cost

A point is still forgotten after 1,024 elections and 1,024 further recoveries. Each epoch of release 0.4.0 has a random id, so it counts as
a branch. A lineage has at most twice its former size, and usually one more entry.
