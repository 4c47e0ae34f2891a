# CPU time of the paced path

## Problem

The busiest replica took 0.6 core in `production.toml` and `slow_links.toml`, against a target of 0.4. The
senders and receivers of `production.toml` took 14.3 to 16.1 cores, against 14.

Under `perf`, a leader had 0.30 core in `send`, of which 0.14 woke the peer, 0.25 in user space with no symbol above
0.014, and 0.08 in writing and syncing the log. The senders had 5.7 cores in `sendmsg`, 3.0 in user space and 0.9 in `epoll`.
The machine took 390,000 timer interrupts a second, about one per data packet and one per readout's piece.

**Method.** A scratch build with the variants behind environment variables, on 32-core virtual machines that ran
nothing else. Each figure is one run of 11 or 12 s without faults. Rows compare only within a table, and two runs of one
row differ by up to a tenth, so the smaller gains are not established. The leader never changes in these runs, which
makes it busier than any replica of the whole scenario.

## First machine

The host took CPU time from the second round.

| Variant | Leader, cores | Senders and receivers | p50, ms | Kept |
|---|---|---|---|---|
| Before | 0.65, 0.73 | 14.0, 14.7 | 214, 222 | |
| A: the batch period is a twelfth of the wire time, up to 15 ms | 0.56, 0.54 | 13.6, 12.9 | 223, 222 | `b946506` |
| B: chunks go up to 16 ms early at any wake-up, so that pacing needs none | 0.71, 0.72 | 14.0, 15.5 | 215, 233 | No |
| A and B | 0.60 | 13.4 | 223; the second run dropped 1,202 frames | No |
| A, B, commands collected until 5 ms before the next round, and receivers that sleep twice as long | 0.53, 0.55 | 12.6, 15.2 | 222, 226 | Only the collection |

In 8 s of `slow_links.toml`, whose 48 senders had a period of 2 ms, A with B and the longer sleep took the leader from 0.61 to 0.32 core,
and the p50 from 735 to 759 ms. The longer collection made that 0.31.

## Second machine

All rows have the last row above with chunks at most 8 ms early. The rows after the third include it.

| Variant | Leader, cores | Senders and receivers | Whole machine, µs per piece | p50, ms | Kept |
|---|---|---|---|---|---|
| Before | 0.52, 0.58 | 13.5, 13.9 | 230, 227 | 224, 230 | |
| At most two log entries per round | 0.52, 0.50 | 13.5, 12.8 | 235, 222 | 225, 224 | `b946506` |
| Also node polls every 3 ms, and backup checks every 250 ms | 0.49, 0.47 | 13.0, 12.1 | 222, 215 | 225, 225 | The polls, while no status is due |
| Polls share earlier wake-ups | 0.48 | 12.6 | 221 | 225 | No |
| Chunks at most 2 ms early | 0.47, 0.45 | 13.2, 12.6 | 212, 203 | 226, 225 | No |
| Never early | 0.46, 0.46 | 13.9, 13.9 | 216, 211 | 225, 225 | No |
| At most 2 ms early, and paced at 95% of the link | 0.44, 0.41 | 12.1, 11.2 | 185, 167 | 231, 230 | No |

The last row is the only large gain. The likely cause is that an empty `tbf` queue passes a packet without a timer, so
most of it would be the link emulation's, while every real farm would pay 5% of the wire time.

## The status delay

A status that answers its batch at once is a whole period old when its assignments go out. With `26f0001`, senders
answer 10 ms before the next batch, and the period is a ninth of the wire time, up to 20 ms. A frame then waits as long
with 19 ms as it did with 15. One run of 10 s on a machine with other load had a p50 of 223 ms, 10.9 cores and a leader of 0.49.
**Its own gain was not measured:** the host of the comparison took half or more of the CPU time, and those runs collapsed.

Of 1,000 real-size seeds, 12 failed without the longer period, 14 with it, and 12 with the delay too.

## A search in vain

After a change of the revocation rules, the leader of a short `slow_links.toml` was back at 0.53 and 0.59 core. Half of that was
`has_fast_receiver`: each lagging attempt searched all receivers every 5 ms for a retry that no link could carry in
time. With a bound from the fastest link, the whole scenario had 0.26 core, on a machine with other load.

## 9 MB pieces

At 16 x 40 and 150 Hz, the receiver's copy took 3.3 cores, `sendfile` 2.2, the sender's checksum 1.8, the worker's check
1.7, acknowledgements 1.2, the replicas 0.9 and the receiver's checksum 0.6. Runs of 3 s at 100 Hz, none of them kept:

| Variant | CPU per piece, ms | p50, ms |
|---|---|---|
| Before | 6.8, 7.1 | 25, 26 |
| The worker emulator prefetches 3 KiB ahead, which is no gain of the product | 6.6, 6.8 | 24, 24 |
| 4 receiver threads instead of 8 | 6.6, 6.8 | 29, 29 |
| A batch period of 3 ms instead of 1 | 7.3, 6.9 | 28, 27 |

On another machine, a piece cost 7.0 ms at 100 Hz and 11.1 to 11.8 ms at 150 Hz, which points to memory bandwidth.
A third machine held 190 Hz in one run; ZeroMQ was not run there.

## Wrong guesses

- **The senders' wake-ups.** A and B halved them, and B saved nothing.
- `PositionClock::list_ages` and the string in the host look-up were suspects from reading. Neither had 0.2% of the replicas' samples.
