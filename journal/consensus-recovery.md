# Replica recovery

**Problem.** Raft assumes that a disk never goes back in time. In a prototype, a replica that
returned under its old id with an old or re-bootstrapped disk overwrote committed entries in 100 of
100 runs. A new id at every start fixes that, but then a restart of a majority leaves no quorum.

| Option for continuing without a quorum | Verdict |
|---|---|
| The most complete replica leads alone, then adds the others | Rejected: it commits on one disk until they have joined. Kept for forced recovery only. |
| One round of promises, as in Paxos | Rejected on paper. Among five, three replicas can promise, restart and rejoin the old leader before that leader promises. The proposer's membership entry then outranks entries committed meanwhile. |
| Observe all replicas idle, then have each confirm with the same id | Chosen. It proves an instant at which no voter existed. 54 to 67 ms from the restart with real processes, process start included. |
| A bootstrap state with fixed initial ids, so that a majority can start | Rejected: a disk restored to that state would vote again. The first start needs all replicas instead. |

The old id is removed only after the new one has caught up, and only if the quorum stays a majority
of all replicas. Removing first would let two of five commit after two restarts.

One replica down plus one restart of three still waits. The survivor cannot know whether the other
two elected a leader and committed without it, so we found no safe shortcut.

Since no id outlives its process, votes need no storage, and an election waits for no sync of the
term.

## Evidence

`random_fault_test.cpp` injects 25 faults per seed: crashes, wipes, rollbacks to any earlier image,
torn logs, pauses, one-way cuts, loss, reordering and slow syncs. 18,000 seeds for each of 1, 2, 3
and 5 replicas found no violation and no stall. That was suspicious, so we planted bugs:

| Planted bug | Caught by |
|---|---|
| The lowest index proposes, whatever its log | The 25 fixed seeds, and two directed tests |
| The same id after a restart | The 25 fixed seeds only |
| Only a known voter votes (the library's rule) | Nearly every test, since recovery needs that vote |
| Applied entries stay in a request | An invariant |
| A refused pre-vote hides the higher term | **Nothing at first**; now `raft_instance_test.cpp` |
| The sync of replaced entries acknowledges their successors | **Nothing at first**; now `raft_instance_test.cpp` |
| A proposal starts before all peers are idle | Nothing, and rightly: the next step checks it again |

## Logs that are all too short

**Problem.** The procedure above keeps every entry that one replica has. If a majority returns with
old or empty disks and the rest had fallen behind, it continued from a log without committed
decisions, and only reported that afterwards.

| Option | Verdict |
|---|---|
| Stop when a node subscribes with a lost position | Rejected: the new term's entries already outrank the better disk that an operator could restore. |
| Use the positions in the nodes' regular messages | Rejected: a survivor cannot tell whether they are fresh. A receiver does not report after `saved`. |
| Ask the senders only | Rejected: a receiver learns of a commit at once and a sender up to a batch period later, which is about the lag of a healthy follower. It would save about 0.2 s. |
| Wait for every node | Rejected: among 1,400 receivers one is usually down. |
| Ask all nodes once every replica is idle, with timeouts by role | Chosen. The survey's id is derived from the idle Raft ids, so nothing was committed while it lasts. |

A timeout alone passes a cluster whose nodes are all cut off. Waiting without limit for half of the
active run's senders closes that case, and costs no frame. Without an active run in the log it stays
open: a cluster must be able to start without senders.

The first version (`ad08d84`) always waited for the receivers, which redial every 0.3 s. In
`data_loss.toml` at the full shape the leader was elected 340 ms after the restart of all replicas, with
no avoidable drop. But on 39 lossy machines, receivers that had died during the outage made it wait the
full 0.6 s, and avoidable drops rose from 99 to 567. Now the receivers are awaited only if the logs of
a majority lack a position that the senders know. Otherwise a lost entry was on one of those current
disks, which would have had to lose just its last 10 ms of synced writes. In a 32 s full-shape run, the leader
then came 105 ms after the restart of all replicas, with no avoidable drop. The 39 machines were not rerun.

**Wrong guesses.** The ledger's durable count looked like free evidence, but it starts at 0 and follows
the log; the real-process test showed that. The stored length is used instead, up to the first gap,
because later segments can be of a history that a forced recovery abandoned. And `tfb status` gives an
election 500 ms, less than the survey's timeout; it now waits while a replica reports `surveying`.

## The survey in release 0.4.0

If the disks of a majority are old or empty, even the most complete log can lack committed entries.
So its replica first computes the position and the ledger record count at its end. Every replica asks
the senders and receivers that are connected to it for the highest position that they have seen, also before
a restart, and adds the length of the ledger that it found at its start.

| Answers | Result |
|---|---|
| A position or a ledger is beyond the log | The recovery waits with `log_incomplete`; see the runbook. |
| The log has an active run, and fewer than half of its senders have answered | It waits with `senders_absent`, without a timeout. No frame could be built meanwhile. |
| The logs of a majority have every position that running senders know | It continues as soon as all senders have answered. This is the case after a plain reboot. |
| Otherwise: disks are old or empty, or all senders have restarted | It also waits for every receiver that the log has as up. |
| The surveying replica has been unable to reach a receiver for 0.4 s already | That receiver is asked but not awaited, unless over a fifth of them are. To find out, a replica without a leader probes the receivers from 150 ms into the outage, every 200 ms or more. |
| An awaited node does not answer | It continues after 0.3 s for a sender or 0.4 s for a receiver, and 0.1 s after the latest answer. A running node that can reach all replicas has reconnected by then, unless it has not yet noticed that a link is dead. |
