# Recovery must not overload the host that it waits for

## Problem

On 40 small virtual machines, the audit found 126 to 961 avoidable drops per run. A soak there ended with a
sender host that never caught up. Three rounds of guesses about redials ([scale.md](scale.md)) had each
removed one storm and left the next.

Loopback has no queue, so one machine could not show it. We put six senders behind one `tbf` that passes
14,000 packets/s, 2.8 times their normal rate, and each replica behind 30,000 (now options of the
[audit](../docs/development/audit.md)). The first sender restart then ended all building for the rest of the run. Counting
packets showed why: the host's queue made every mechanism of recovery fire, and each lengthened the queue.

| Source | Packets |
|---|---|
| The piece and its acknowledgement | 2 per sender and attempt |
| Retransmissions at a timeout of 20 ms, on connections whose estimate was 4 s old | 17,000 to 60,000/s in all |
| Probes | 4 per attempt every 20 ms, with their replies |
| Resets after two timeouts, and replacements after a revocation | About 10 per handshake |
| Redials by 1,400 idle receivers | 5,000 SYNs/s |
| Progress reports of stalled attempts | 150/s each, which saturated the replicas and caused elections |

## Changes

`--seed 617 --is-compound` at 12 x 1,400, one run per row. Each row includes those above it; **no change was
measured alone**, and the early rows only show that they were not enough.

| Change | Frames saved |
|---|---|
| None | 710 of 16,428 |
| Idle receivers redial over 2 s; probes and stalled reports back off; resets wait longer | 843 of 10,714 |
| The kernel's own 200 ms timeout for data and for receivers' control links; one probe at a time | 1,006 of 10,714 |
| A window of open attempts that frames older than 0.7 s ignore; longer timeouts behind a queue | 1,932 of 7,142 |
| The window ignores age; idle redials over 5.6 s; two packets fewer per handshake | All 7,142 |

We had expected the first row to suffice. It removed the replicas' overload, and left the retransmissions. The
escape by age defeated the window exactly when it was needed, since a backlog is old.

### The window leaked

The first window (`9ec790c`) dropped attempts that most of the last 15 saves had overtaken, and grew to 1.3 times
the attempts that the rate needs. It passed every audit. With a few more probes the same seed collapsed in
four runs of four, two of them with a timeout of 120 ms, while we blamed first the timeout and then the probes. The cause was the window: after a
sender restart, the attempts that need a handshake take three times as long, are overtaken, and no longer count.
With a gain of 1.3, a queue that drains at less than 1.3 times the rate also makes the window grow. Now an attempt
counts until one that is four times faster overtakes it, and the gain is 1.1. All frames were saved again, the
latest after 1.25 s instead of 1.46 s.

A window could have hurt long paths. It helps them, because it also stops the revocations. 8 x 300 nodes, one
sender delayed for 8 s, one run each:

| Delay each way | Before | After |
|---|---|---|
| 75 ms | Maximum 1,193 ms, 187 revocations | 411 ms, none |
| 200 ms | 289 drops | No drop; maximum 1,416 ms |

### Less spare capacity

| Packet limit | Without a reaction to expiries | The window shrinks to 8, and the backlog is dropped |
|---|---|---|
| 10,000/s | 1,264 of 14,285 saved | 7,916 of 8,571 |
| 8,000/s, one episode | 1,466 of 8,571 | 1,016 of 8,571 |

The first version remembered an overload for 1 s, less than an attempt lives, and was worse than none. At 8,000/s
the host stays saturated with almost no attempts, by 4,000 retransmissions a second. They are probably SYNs and their
answers: the queue is unlimited, and each sender has its own address, so the limit of one dialer per host does not apply.
That guess was wrong: [probes start the collapse](dial-backoff.md).

## What it costs under packet loss

120 senders, 100 receivers, 100 Hz, loss at all senders for 10 s. Maximum latency in ms; no run dropped a frame.

| Variant | 1% | 3% | With the packet limit |
|---|---|---|---|
| Before: timeout 20 ms | 81 | 186 | Collapses |
| 200 ms, sparse probes | | 663 | Holds |
| 80 ms, more probes | | 374 | Not run |
| 120 ms, more probes | 228 | 392 | Not run |
| The same, and a reset when a probe has not helped | 126, 140 | 336 | Collapses, with the first window |
| 200 ms, that reset, more probes only after a prompt acknowledgement (kept) | 123, 187 | 297 | Holds, with the second |

Probes repair a lost packet, but probably not a lost retransmission: TCP then has no room for the reply. A timeout
that is short on a lossy path and long behind a queue would be best, but by our reading of the estimator, Linux does not
raise it on an open connection. So heavy loss costs up to 110 ms more than before, and a slow host no longer costs every frame.

## Restarts of the replicas

With 1,400 receivers dialing three replicas at once, the peers' own messages waited behind 30,000 packets per replica.

| `--seed 2 --is-lossy`, packet limits | Leader after all restart | After two return with old disks | Avoidable drops |
|---|---|---|---|
| Slow redials only with links to a majority, two runs | 1.15, 1.09 s | 1.0, 0.86 s | 832, 424 |
| One replica at a time, and the others later | 0.15 s | 0.38 s | 9 |

On 40 machines that seed still had 51 avoidable drops. The backlog drained at 1.2 times the rate, oldest first,
so it stayed at the deadline, and every hiccup dropped frames that the promise covers. Frames that the outage has
already made too old now need a wide margin. The threshold is a compromise, because the leader does not know when the
majority returned: at 1.2 s of waiting, the run with packet limits skipped 42 promised frames, and at 1.4 s, 3. It is 1.45 s.
**That value was chosen on this seed.**

One receiver there was 10.5% off, after 1.9 s without a turn. The likely cause is that a new leader paced every receiver
that it had not yet heard as if they were one returning host; it no longer does.

## Slow disks in a row

The simulator's strict `balance` workload (seed 1520) dropped a frame after four stalled syncs, each of which got half of
the remaining time. A frame that has used half of its time now gives a quarter, if a later attempt has been saved. That
seed then saves it after 1.69 s, so more slow disks in a row still drop a frame.

## After the audit of these changes

- **The reaction to an expiry starved a long path.** With one sender 150 ms away, a single expiry kept the window at
  120 ms of frames, and the expiries that this caused renewed it: 932 avoidable drops, against 277 before any window.
  The window now follows the shortest recent duration, and that scenario has none. Two forms of that minimum came first:
  since the expiry, and one sample kept for 4 s. With 10,000 packets/s they saved 2,602 and 1,392 of 8,571 frames,
  but the machine was starved too. Either can take its value from a queue. The final form was not run with that limit.
- **100,000 simulator seeds found two older bugs** that the new timing exposed: a run that ended before a saved frame
  (seeds 22209, 79838), and a burst for a receiver whose own disk had been slow (33492). Both are fixed.
- **`--seed 2 --is-lossy` on 40 machines fails again**, with 150 to 181 avoidable drops; `9ec790c` had passed it once. In
  both, the one surviving replica serves every sender for 0.6 s after the election, and saves stop for 50 to 100 ms
  half a second after it. In the failing run, the first attempts took 120 to 290 ms instead of 75 to 150, and the window held
  about 43 of them. The second window grows more slowly than the first, and begins from zero instead of the first sample. That, and
  the deferred forwarding of reports, are the suspects. Neither was tested. The wait of 400 ms for receivers that have died
  takes most of the margin. [It was the window](majority-recovery.md).
