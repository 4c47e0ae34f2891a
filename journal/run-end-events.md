# The end of a run, for workers

## Problem

A worker could not know when to close its output file. The stop of the run is too early: a saved frame of any receiver can still be
redelivered, moved, requeued or rebuilt after a retirement, and reach this worker minutes later.

## When the event is true

| Option | Result |
|---|---|
| The run has stopped, and this receiver has no frame of it | Rejected: false at the first move. |
| The same, and the leader then sends this receiver no frame of the run | Rejected. The last frames would have nowhere to go. |
| The log has no unreleased frame of the run, and no local slot has one | Chosen. One frame that waits delays the event everywhere, which is right: it may come here. |

A forced recovery can still bring back a frame of an ended run, or use its id again, and no node can know that beforehand. A "reopened" event
would be ignored by most programs, which would then overwrite their closed file. So the consumer enforces its own statement: it
throws instead of acquiring such a frame, which stays on offer for a new consumer.

## How workers learn it

The views list the open runs, which are few, and not the ended ones, which are unbounded and could be missed during a restart.

The frame buffer has 23 unused bytes in its header, and the senders' names can take 260 KB. A new buffer version would have needed an upgrade
of pending frames, and would have locked out running workers. The table is a separate file, and the buffer has only its checksum.
A worker compares one word per acquisition, and a file that could not be written never matches, so a full disk delays an event and cannot fake one.

Names in every view would be 3 KB per view at 240 senders. A receiver sends the checksum of its own list when it subscribes, and a view has names only for a run
whose list differs. `PieceView` and `AcquiredFrame` keep their layout, so programs that are compiled against 0.3.0 run unchanged.
