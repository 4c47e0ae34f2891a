# Ordering the findings of `tfb diagnose`

## Problem

An operator reads the first line. It must name the node that failed, not a victim or yesterday's
fault. Most injected faults cause no drop and few retries, so counting those finds nothing.

## Options

| Option | Result |
|---|---|
| Rank causes by drops and retries | Rejected on paper: a killed follower or a paused idle receiver causes neither. |
| Ask every node | Rejected: receivers do not listen, and 1,640 connections do not fit in a second on a bad network. |
| **The leader writes changes of node conditions to the ledger** | Chosen. It survives failovers, and `--until` replays any moment, so `tfb-cluster run` checks every fault of every scenario. |

## What the scenarios showed

I polled `diagnose` every 0.8 s during the fault scenarios at a tenth of the shape, and during 11
further readout, sender, network and shutdown faults.

| Observation | Change |
|---|---|
| Five isolated receivers appeared as three faults in turn: silent, disconnected when TCP gave up, then "heard only through followers" while they reconnected. | A disconnection continues a silence, and a path symptom within 2.5 s of a node's outage counts for it. |
| A one-way partition from the leader to a follower read as a dead follower. | If the follower answers the command, the cause is `replica_path` and both are named. |
| `events` named the receivers of a broken path, not the sender or leader that they had in common. | The end with fewer nodes comes first. |
| `reset_connections` left no trace: receivers reconnected before their next report. | Receivers report the connections that they lost since the previous report. That alone changed nothing: the reset also hit the sender's control connection, and a sender that had just returned was excused. It no longer is. |
| A stalled farm showed nothing for 19 s, until receivers were full. | `falling_behind`, from the rates and Little's law, appears after 1.6 s. It also fired on the backlog after a paused sender, so it ranks as minor. |
| A leader kill during overload is first for 2.8 s; then the refusals are. | None: the fault that is losing frames should be first, and `events` names the leader. |
| Killing two idle reconstruction workers, and 20% loss on ten receivers, caused no retry and no finding. | None; `docs/operations/diagnosis.md` lists both limits. |

## Detailed behaviour

The cases behind the rules of docs/operations/diagnosis.md, as of release 0.4.0.

### Outages and restarts

A drop or a retry that involves a node which was down or silent at the time counts for that outage,
not for the readout or the network.

After an outage of the schedulers of over 0.3 s, a receiver has 3 s to reconnect, and longer while others
return at least once a second. Until it has reported, it gets no finding in that time, and none as `leader_path` until it has reached the leader. Its retries of the first
second count for `no_majority`, or without drops for `leader_changed`, unless it has saved a new frame before, reports a pause, restarts or stays absent.
It measures a pause to 25 ms within 2 s of a change of its scheduler links, and otherwise to 1 s.
Further outages begin no new wait for a receiver that has been silent between them for a total of 3 s, plus 3 ms per receiver
(at most 7.5 s).

A receiver that restarts during a run is `receiver_down`, even if the leader has recorded no absence. If its previous
registration is archived, that needs a replica that still has its `INDEX.names` file.

A running sender or receiver registers again if a recovery has lost its registration. The ledger then has
the condition `registration_lost`, and that is no restart. The retries that it causes count for `decisions_lost`. If the lost registration was a restart
during a run, the process reports that again. A process that first registers after the recovery has restarted.

### Order of findings

1. Faults that are active, or ended within 15 s, precede older ones.
2. Within each of those groups, minor findings are last. A finding is minor if it lost no frame and
   is an election, a backlog, receivers full for under 10 s, or a disturbance of under 0.7 s.
3. Otherwise the newest is first. Findings within 2.5 s of each other are ordered from cause to
   effect: schedulers, senders, receivers, data paths, readout, reconstruction.

### Without a majority

The command names the replicas that do not answer, within 0.6 s if at least one answers or all refuse
the connection, and otherwise at `--timeout`. A surviving replica adds its ledger and the reports
that receivers send to every replica, which still tell sender, receiver and path faults apart. Readout
faults show again when a leader is elected.

### Response time

At 240 x 1,400 and 357 frames/s, through a leader kill, 25 calls of each command took at most 29 ms
(`status`) and 39 ms (`diagnose`), on a 32-core AMD EPYC VM that also ran the whole cluster. A paused
replica adds 150 ms.
