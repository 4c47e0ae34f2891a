# Limits that stand in place of fixes (partly open)

**Found by:** a model that compared the limits of `docs/reference/guarantees.md` with the promises.

Each limit is either narrowed by a fix, shown to bind any protocol, or open. The arguments are by reasoning, not by a
model check.

## No protocol removes these

| Limit | Why |
|---|---|
| A cut-off sender holds begun pieces without an outcome | It cannot tell a run in which the frame was saved from one in which it was dropped. Either answer within 2 s is wrong in one of them. |
| Its other pieces get `scheduler_unavailable`, and the ledger may differ | It must answer without a message from the others, who cannot know what it has published. They could agree only by dropping every frame for as long as it is cut off, which forbids an exclusion. |
| A frame is delivered again after an exit | An exit just before the worker's output is complete and one just after it leave the same state. Only the worker's output could tell, hence the mark. |
| The worker of a replaced receiver can finish a redelivered frame | A paused worker and a dead one are equally silent. Waiting for it breaks P7. |
| Bytes that change before their first read | Nothing records what the readout meant. |
| A backlog has less time for a second fault | The links' capacity bounds the draining, and the deadline is fixed. |
| A frame above 0.8 s on the wire has no retry | A failure at the end of its first attempt needs twice that time. Two attempts at once would need twice the senders' links. |
| Several stalled disks in a row drop a frame | The deadline and the links allow a finite number of attempts. The number could be higher, but not unlimited. |
| A second sender fails before its piece has left | That piece exists nowhere else until the deadline. |
| Frames that fit only some slots | If all frames fit only half of the receivers, the others cannot get a share. |
| The loss of every copy | By definition. A sender now [keeps its pieces](lost-after-restore.md) through a move or a restore. |
| A silent receiver's frames wait for `retire` | Delivering them elsewhere by a timeout breaks P2 if it is only cut off. |
| Kills count towards `failed` | A frame that exhausts the memory ends its worker by the same signal. Healthy frames of a [batch](healthy-frame-fails-in-batch.md) no longer count. |
| A decision that only absent nodes know | The others cannot tell it from no decision. What the absent nodes know is [restored when they return](recovery-with-absent-receiver.md). |
| A rollback of the whole cluster | Its state equals that of a cluster which stopped at that time. |
| Recovery without a majority waits | The absent replicas may have later decisions. |

## These break no promise

| Limit | Why |
|---|---|
| Checksums detect no attacks | The promises cover faults, not attackers. |
| A failed frame's file is its only copy | The frame has reached reconstruction, as P7 promises, several times. |
| A drop as `outside_run` names no node | No node is at fault: the readouts began before their run. |
| A restored drop can name no node | Only its reason survived the loss of the replicas' disks. |

## Open

| Limit | State |
|---|---|
| Late outcomes and low goodput on overloaded cores | See [cpu-overload-collapse](cpu-overload-collapse.md). |
| Small shares, and turns above 1 kHz | See [small-share-bound](small-share-bound.md). |
| A frame of a sender outage is dropped if a second sender and the leader fail too | [Open](second-outage-with-failover.md), with an expected failure. |
