# Facts for the status, the alerts and the diagnosis

## Problem

Four answers were wrong because nothing stored the fact. After a restart of all replicas, `status` had no recent drop, and the drop alert
missed a drop of an earlier run. `diagnose --until` could not see an outage, whose records follow its end. After an automatic exclusion, the report
said "live fraction 1" while every frame lacked a detector.

## Decision

`OperatorState` is a part of the replicated state that is folded from the ledger events of version 4 entries, so replicas with snapshots
at different indexes agree on it.

| Fact | Rejected | Chosen |
|---|---|---|
| Recent drops | A time for each reason and node in the state: up to 1,640 entries per reason, and every age would depend on wall clocks. | Each reason's latest drop, with its entry's time. A replica uses it once, for drops that it did not see; other ages stay monotonic. |
| Drop counts | Per run, as before: a new run hides the increase. | Totals of all runs. |
| The start of an outage | The last record before it: idle hours would count as an outage. One sender's gap: it may only have been cut off. | The gap in the batches that half of the senders report, cut to the time in which the recording replica had no leader or did not run. If most senders restart in the outage too, nothing is recorded. |
| An exclusion | An alert for every sender outside the run would fire throughout a deliberate partial run. | The metric has the cause, and only `automatic` alerts. The finding comes from the run records, so it also works with `--until` and on stored ledgers. |

None of these is on the path of a frame, apart from one counter per outcome; nothing was timed.
