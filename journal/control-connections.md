# Recovering control connections after a partition

## Problem

During a silent partition TCP doubles its retransmission timeout, so a connection stays silent after
the partition heals for up to as long as it lasted. `TCP_RTO_MAX_MS` caps that, but not below 1 s.

## Options

One of four senders was isolated eleven times, for 0.3 to 4.1 s, at 100 Hz. The table has the time
from each healing to the next saved frame.

| Sender's connections | Times, ms | Avoidable drops |
|---|---|---|
| `TCP_RTO_MAX_MS` 1 s, `TCP_USER_TIMEOUT` 3 s, dial backoff up to 400 ms | 30, 34, 25, 241, 49, 994, 593, 12, 472, 36, 13 | 52 |
| `TCP_USER_TIMEOUT` 300 ms, connect timeout and backoff 80 ms | 14, 22, 19, 14, 113, 31, 46, 27, 23, 112, 94 | 0 |

The first version assumed that 1 s was good enough for every node but the replicas. It is not for a
sender: a frame that is 1.2 s old at the healing must still be saved, and has 0.5 s left. An isolation
of 1.15 s, just past a retransmission, dropped 39 to 44 frames in each of three runs; it is now a test.

## Choice

Senders and replicas replace a connection that has had no acknowledgement for ten election timeouts.
The peer's kernel acknowledges, so a busy or paused process does not trigger this. Receivers keep the
first row, with a 300 ms backoff: no frame waits for one, and 1,400 of them dial. Time from healing
until the leader's status shows the node again, for isolations of up to 9 s:

| Node | Times, ms |
|---|---|
| Follower | 117, 14, 69, 13, 26, 6, 24 |
| Receiver | 752, 254, 460, 104, 85, 20 |

After those 13 partitions, only the expected connections were established: keepalive probes end
the abandoned ones within 3 s.

A short connect timeout alone would never connect on a path whose round trip exceeds it, so the dialer
lets one overdue attempt continue beside the new ones.

Control sockets use Reno and a minimum retransmission timeout of 10 ms. Neither was compared with other
values on control traffic.

## The rules in release 0.4.0

Every node keeps a connection to every replica. Followers forward reports to the leader, so a leader
that only the other replicas can reach still works. Of a receiver's report they send only the sequence number, within a
quarter of `replica_timeout`, and the leader asks for the reports that it lacks.

| | Sender | Receiver |
|---|---|---|
| Receives | All decisions about frames, in batches, from one replica. Consecutive frames are packed as ranges | Its *view* (its incarnation and frames) from every replica, after each change. Frame groups have fewer |
| Order | By position. After a gap, or an absence beyond the replica's backlog (a frame deadline, within 256 KiB to 4 MiB), it gets a snapshot | The highest position wins |
| Sends | A status in answer to a batch. One that a later status has overtaken is ignored | A report to every replica after each change, at the milestones of an attempt, and every second otherwise |
| Repeats | All undecided pieces in a new term, at a new replica, and after a gap in a follower's forwarding | Each report is complete. An unanswered one is repeated after `stall_timeout`, with exponential backoff |
| Failover | After `replica_timeout` it subscribes to all replicas and keeps the first that answers. It returns to its preferred replica a second later | None needed |

A queue on a path delays messages without leaving a gap. So a replica times the round trip of batch and status, a follower
adds its own round trip to the leader, and it tells a sender when the sum exceeds the sender timeout (0.18 s). The sender
then changes to the first other replica that answers, at most once a second. Each time its preferred replica was the slow
one, it stays away twice as long, up to a minute.

Receivers are numerous, so they redial sparingly. With links to a majority, they dial another replica
after 2 ms per receiver of the cluster file, or 3 s if that is less; with fewer links, after half of that.
Without any link, they dial the replicas in turn, 200 ms apart. All these delays have 50% jitter.

The batch period grows with the number of senders, from 1 ms to `batch_period`, and stretches with their
round-trip time, so a queue on a replica's path lowers its packet rate. Followers send their batches when the
leader does, so that the statuses, log entries and pieces of one round share their wake-ups.

On declared links, the period is at least a ninth of a frame's wire time, up to twice `batch_period`. Senders
then delay their status until `batch_period` before the next batch, and a retry and its save are logged and sent between two rounds. With a period above half of `batch_period`, the leader
submits log entries twice per round.

A replica sends batches only while it has a working round trip to a leader. Between runs, the period
is five times `batch_period`.

## Handshake, keepalives and reconnection times

Before anything else, both ends of a connection prove the key by challenge and response (keyed
BLAKE2b), and compare the protocol version, `cluster_id` and names. Traffic is then neither encrypted
nor signed: the key keeps out other hosts and users, not someone who can read or alter the packets.
A listener keeps at most 2,048 unauthenticated connections, for 5 s each. Malformed or oversized
input closes its connection and is [counted](../docs/operations/monitoring.md).

Idle control connections send a keepalive every second, and data connections every 15 s. A stateful
firewall must keep idle connections for longer than that.

After a silent partition of any length heals, replicas and senders are connected again within about
0.2 s, and receivers within about 1 s. A receiver needs one replica for that, and [dials the others later](../docs/internals/protocol.md).
