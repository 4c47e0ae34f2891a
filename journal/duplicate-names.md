# Two processes with one name

The newest registration always won. A stray sender, which has no readout, then dropped every frame, and
a stray receiver delivered the frames that the first one's workers held. The options were compared on
paper; the simulator checks the chosen one.

| Option | Verdict |
|---|---|
| A secret in the data directory | A wiped replacement lacks it, and a copied directory has it. |
| The newcomer waits as a standby for ever | It takes over at the first pause of the working process. |
| Refuse as soon as the incumbent is heard | A delayed message of a dead predecessor would end a real restart with status 4, which no supervisor repeats. |
| Wait while the incumbent is heard, and refuse after 3 s (chosen) | A closed connection still admits at once. |

Refusing creates a new trap: a stray sender that registers while the real one is down would lock it out.
So a sender whose readout publishes displaces one whose readout never has.

The first version took a node that the leader had never heard for a dead one, so a waiting stray won
when all replicas restarted. A new leader now lets the nodes reconnect first. That wait would cost frames
when every process restarts, so it does not apply to one that has the incumbent's journal.

A paused receiver cannot be told from a dead one, so it is replaced. When it returns, the frames that
its workers hold are fenced at the successor, like those of a move. Only a frame that the successor's
worker has acquired by then is finished twice.

## Rules in detail

| The registered process | The new one |
|---|---|
| Has closed its connection, as in any restart | Registers at once |
| Is a receiver, and answers no probe | Registers after 0.5 s; after 3 s if both have been running |
| Is a sender, and is silent | Registers after 0.2 s; after 0.5 s if both have been running; after 2 s if it has no piece itself |
| Is a sender whose readout has published nothing, during a run | Registers if its own readout publishes |
| Has not reached a new leader yet | Waits up to 2 s from the election, unless it has the registered process's data directory |
| Is a receiver that is shutting down | Waits for its exit |
| Is still heard 3 s later, by the same leader | Exits with status 4 |

A receiver that was only paused or cut off learns that it is superseded, and
[hands over](../docs/internals/protocol.md#handover). While it reports that a worker holds a frame, and that worker is not
hung, its successor does not offer the frame, and the worker's release counts.
