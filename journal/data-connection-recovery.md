# Recovering a data connection within the stall timeout

## Problem

An attempt is revoked after 80 ms without progress. A piece is a few packets on a connection that was
idle for seconds, so a lost one is a tail loss, and TCP's default timeout is 200 ms. After a
partition, a connection can also be half-open, or wait for seconds in retransmission backoff.

## Lost packets

120 senders, 4 KiB pieces, MTU 1,500, 0.1% loss each way (`LOSS_PER_MILLE=1 run_on_link.sh`),
300 frames, three runs. The median was 2.6-3.3 ms in every variant.

| Variant | p99, ms | Maximum, ms |
|---|---|---|
| Default timeout, as on kernels before 6.15; the receiver probes after 20 ms | 207-210 | 211-218 |
| The same, and the sender answers the probe | 27-31 | 31-47 |
| Also `TCP_RTO_MIN_US` of 20 ms (chosen) | 27-28 | 28-44 |
| Also `TCP_RTO_MIN_US` of 8 ms | 20-22 | 27-29 |

The probe alone gained nothing: it tells the sender's TCP nothing about the lost packet. The answer
is new data, whose selective acknowledgement triggers the retransmission. 8 ms was rejected without
a test on a slow link: it equals both the delayed acknowledgement and the queue that grants allow.

## Dead connections

The first plan replaced any connection whose probe was unacknowledged after 25 ms. On a path that
suddenly gains 50 ms of delay, that would replace every connection in every frame, although the
pieces arrive in time. Instead, a side resets only when its own kernel has had two retransmission
timeouts in a row, and a half-open connection answers the probe with a reset by itself.

On a cancel, silent connections are replaced. If more than an eighth of the senders are silent and
their kernels acknowledge the probes, they are overloaded, and 240 handshakes would make that worse.

## Redialing

Time from a sender's return until the last of 1,400 receivers is connected, in ms, three runs. The
handshakes alone take about 100 ms.

| Outage | Delay doubles from 10 ms | Delay grows by 25% from 20 ms (chosen) |
|---|---|---|
| 0.2 s | 204-240 | 99-180 |
| 0.4 s | 464-478 | 158-203 |
| 0.6 s | 883-943 | 206-249 |
| 5 s (one run) | 933 | 940 |

Both end at 640 ms, so a sender that stays down costs 2,200 refused connections a second.

## Polling instead of waking

While pieces keep arriving, a receiver mutes its data sockets and polls them every 0.4 ms. In
`transfer_benchmark` at 240 x 50 this gained nothing: 5.7-6.0 us per piece at the receiver with it, and
5.0-6.0 us without. There all senders share one timer, so their pieces arrive together anyway. It is
meant for senders that the decision stream wakes one after another; that case was not measured by itself.

## A lost SYN after a partition

The audit found attempts that were saved exactly 1 s after their connection had been reset, up to
0.6 s after the partition had healed. The redial's SYN was lost, the connect timeout is 2 s to spare slow
hosts, and probes skip a sender without a connection. The leader revoked such attempts as soon as others
were saved, so it looked like a fault of the scheduler, and cost fast receivers several turns.

A building receiver now repeats the dial of one missing sender every 60 ms, and of all once one answers.
Turns lost in a short backoff are also repaid.

| Worst balance, one audit each | Before | Turns repaid | Also the repeated dial |
|---|---|---|---|
| Seed 204, 12 x 240, lossy | 12 to 13% | 9.6% | 8.6% |
| Seed 205, 10 x 200 | 12 to 13% | 10.01% | 3.9% |

**That fix caused a collapse.** "All once one answers" tested whether the count of disconnected senders had
fallen. On a saturated host, every late answer then made each of 500 open attempts abandon and repeat its
other dials. Two runs without faults on 43 machines never recovered from one slow sender host
([scale.md](scale.md)). All dials are now repeated only if the one just sent is answered within 20 ms
(`0332a1d`), and an attempt that is cancelled after 400 ms replaces no connection (`dd879f6`).

The repayment also gave a restarted receiver a burst, in one of 100,000 simulator seeds (26385). It now
applies only to a receiver that was reporting when its attempt failed.

## The rules in release 0.4.0

Every receiver keeps one TCP connection to every sender, authenticated like all others. A new
connection replaces that receiver's earlier one unless its incarnation is older, and the sender then
sends the receiver's open pieces again. A partly received piece resumes at its offset; its checksum covers both parts.

A closed connection alone leaves the receiver eligible. It reports a sender as unreachable until the first
connection, and from a dial timeout or a replacement until the next one.

| Event | Reaction |
|---|---|
| A connection closes | The receiver dials when a frame needs that sender, and otherwise after 4 ms per receiver of the cluster file. |
| A dial fails | The delay grows from 20 ms by a quarter per failure, up to 640 ms, with 50% jitter. A host that does not answer gets one dial at a time. One earlier socket stays open for a late answer. |
| A write is unacknowledged for 20 ms | The sender writes a tail probe, which makes TCP repeat lost packets before its 200 ms timeout. Probes come from a budget that delivered writes refill. |
| A piece is 20 ms overdue, and its connection delivers no earlier one | The receiver probes that sender, and at most four per attempt. A half-open connection answers with a reset, which refills that budget. A sender that is late in every frame is probed again only after 640 ms. |
| That probe is unacknowledged for 320 ms | The receiver dials, and replaces the connection if that succeeds before the probe is acknowledged, as it does behind a firewall that has lost its table. |
| An attempt is cancelled | Nothing writes to its slot afterwards. A connection is replaced if its probe has been unacknowledged for 20 ms, or for 640 ms if most senders are missing and several probes are unacknowledged. |
| A sender becomes unreachable | The receiver tests four other connections with a short message, and all if one fails. One without an acknowledgement for 1 s is replaced. |
| `run start` or `--include` would succeed | Every receiver first tests connections in that way: those to the included senders, or for a start at least four, so that each sender is covered. If a sender's testers all fail, every path is tested. |
| A piece arrives before its assignment | It stays in the socket until the receiver's log reaches the attempt. |
| A piece is a duplicate, or its attempt is superseded | It is discarded. |
| A checksum is wrong, or input is malformed | That connection is closed and counted, and the piece is sent again. |
| A connection is idle | It gets a keepalive probe every 15 s. A firewall's idle timeout must be longer. |
