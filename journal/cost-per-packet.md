# A sender's cost per packet and per wake-up

## Problem

Two senders of 16 KiB pieces at 11 kHz, to 1,400 links of 5.7 Mbit/s (`backlog_scans`), saved a third to a half of the frames. The senders and
receivers of `production.toml` took 12 to 13 cores, against a target of 0.75 of that. [wake-ups.md](wake-ups.md) has the receivers' part.

**Method.** Two virtual machines of 32 cores. On the *busy* one (Xeon), compilers at idle priority filled every CPU. The *quiet* one (EPYC) ran
nothing else, and a piece costs a sender two to three times as much there. Runs have no faults unless stated, and last 7 to 10 s.

Two runs of one build differ by a tenth, which had hidden the gains of [earlier trials](paced-path-cpu.md). So where a variant affects only its own
process, **the senders of one cluster ran different variants,** chosen by their index. Equal variants then agree within 1% on the busy machine, and about 3% on the quiet one.

## Eleven kHz from two senders

**The limit.** A piece is 12 packets, and the emulated links take no larger segments. At a quarter of the rate, a piece cost 105 µs, of which 73%
were in `sendmsg`, with the forwarding, the receiver's TCP and the acknowledgements. That is 0.85 core per sender in the kernel alone, and 1.15 in all. So no
change in user space could make one thread suffice.

| Variant, busy machine, one run each | Saved of 77,000 | Dropped as | Both senders, cores | Receivers |
|---|---|---|---|---|
| Before, with a leader kill at its end | 47,420 | `no_bandwidth` and `scheduler_unavailable` | 1.4 | 5.6 |
| A: one write per piece instead of three | 38,615 | 96% `no_bandwidth` | 1.2 | 5.0 |
| B: workers write small pieces when the loop has no idle time (kept) | All | | 2.5 | 5.0 |
| A and B | 71,697 | `scheduler_unavailable` | 2.6 | 5.7 |
| A, and workers whenever 16 connections are due | 68,902 | `scheduler_unavailable` | 2.6 | 5.8 |

- **A was the plan, and gained nothing.** The packets are the cost, not the calls. At a quarter of the rate it took the senders from 0.53 to 0.47 core, but the receivers
  from 1.08 to 1.31, and from 14 to 16 wake-ups per frame: a whole piece exceeds the link's burst, so its packets arrive one by one. A piece would also
  wait up to 14 ms behind the other sender's, close to the 20 ms after which it is overdue. The chunk size stays.
- **B** needed three more changes. Small writes no longer count against the limit of 16 writes in progress, which would have made the loop wait for one
  thread. A job counts for at least 16 KiB when threads are woken. And a worker's write is not corked, because the connection's next one no longer follows at once.
- A wait for a CPU also looks like a busy loop. So B needs more than 16 connections with due bytes, and 256 senders on a starved machine start no threads for their few writes per round.
- **A wrong guess:** the linear scans of `SendScheduler` and `SendWindow`, over about 500 open pieces. With B, all of user space is 14% of a sender, and no scan has 1%.

## `production`

A piece has one write already, 3.45 data packets, and 1.8 acknowledgements. A sender woke 0.54 times per piece: for the batch every 19 ms, for its status
9 ms later, and about twice per period for chunks. The limit for this protocol is the first two, 0.30 per piece.

| Rule for a chunk; quiet machine, three alternating runs | Senders, cores | Receivers | Wake-ups per piece | p50, ms |
|---|---|---|---|---|
| 0.4.0 | 10.8, 11.1, 9.8 | 4.6, 4.4, 3.8 | 0.53 | 234, 231, 225 |
| Before: up to 8 ms early, together with one that is due | 10.9, 10.2, 10.0 | 4.8, 4.0, 4.0 | 0.53 | 234, 226, 226 |
| At any wake-up, up to 12 ms early | 9.7, 9.3, 9.8 | 4.0, 3.7, 4.0 | 0.30 | 231, 229, 233 |
| C: at any wake-up, from 8 ms early to 3 ms late (kept, as a third of the slack) | 9.3, 8.8, 9.2 | 3.9, 3.6, 3.8 | 0.30 | 230, 229, 230 |
| From 5 ms early to 6 ms late, on the sender's own timer only | 9.9, 10.0, 9.8 | 4.6, 4.6, 4.5 | 0.47 | 233, 234, 233 |

No run lost a packet. C gains 11% of the sum here. On the busy machine, whose CPUs never sleep, removing the same wake-ups gained 4%.

**What C costs.** The decision stream wakes all senders at once, which is why this rule was rejected before. A receiver's queue then gets the bytes of both
margins together: a third of its size, where unsynchronized senders averaged an eighth. `IncastTest` covers that case. The last chunk may be 2.7 ms late. Below a slack of 1.2 ms,
as on real links with queues of 4 MiB, the wait could save no wake-up, and the former rule applies.

| Busy machine; before, then with C and the receivers' changes | Senders' wake-ups per frame | p99, ms | Lost packets |
|---|---|---|---|
| `incast` | 81, 82; 82, 71, 68 | 211, 211; 374, 211, 210 | None |
| `slow_links` | 57; 46 | 1,033; 1,034 | None |
| `fast_links` | 2.0; 1.4 | 383; 373 | None |
| `real_size_paced` | 15; 16 | 543; 525 | None |
| 48 unequal senders, 14 links of 15 and 30 Mbit/s at 70% load, queues of 48 and 64 KiB | 88, 87; 63, 64 | 209, 214; 206, 214 | 0.014, 0.025%; 0, 0.010% |

The first `incast` run with C was slow for its unpaced frames too, and did not repeat. In the simulator, 1 of the first 40 `overloaded` seeds saved under 95% of the capacity
before C (seed 39), and 1 with it (seed 5). That is the README's known issue. Seed 5 passed again after an unrelated change, so it is by chance that the suite's eight seeds pass.

### Cold caches

A quarter to a third of a sender's time is in user space, spread over more than 100 functions. Variants within one cluster:

| Variant | Busy machine, two runs | Quiet machine, two runs | Kept |
|---|---|---|---|
| The heap on huge pages | +1, 0% | +4, -2% | No |
| A private copy of the code on huge pages | +5, +7% | +8, +9% | No: the shared code is in the caches, and a copy is not |
| The replicas' block cache | -1, 0% | -1, -2% | No |
| Each sender bound to one CPU, as a diagnosis | | -1, 0% | No |
| Link-time optimization | | -1, -1%; receivers 0, +2% | No |

The largest symbol was the tree of open transfers, with 1.8% and its allocations. It is now a `FrameMap`, which removes a class. That gain is below the noise, and was not measured.

## What stands in the way

`d844ac1` has these changes, the receivers' and most of the leader's. The runs include the scenarios' faults.

| Scenario | 0.4.0 | `d844ac1` |
|---|---|---|
| `production` for 20 s, quiet machine, alternately: senders' and receivers' cores | 10.0 + 4.5; 9.8 + 4.2; 10.4 + 4.4 | 9.1 + 3.5; 9.2 + 3.4; 9.5 + 3.5 |
| The same: p50 and maximum, ms | 227, 317; 227, 296; 231, 358 | 230, 295; 230, 333; 233, 314 |
| `backlog_scans`, busy machine: saved | 69% | All, three times; maxima of 243 to 252 ms |
| The same on the quiet machine | Not run | 90%, all, 87% |

**`production` misses its target,** with 0.87 to 0.90 of 0.4.0, and its p50 is 2 to 3 ms longer. No packet was lost.

**In `backlog_scans`, the leader is now the limit.** On the quiet machine it takes 0.96 to 1.01 core. The drops are `scheduler_unavailable`, except for 124 `missing_piece` in
one run, which were not traced. The two senders take 5.5 to 6 cores there, against 2 on the busy machine. Contention for each sender's one emulated link is a suspect; that was not profiled.

A sender's profile with C, on the quiet machine:

| Part | Share | Could it be removed? |
|---|---|---|
| `sendmsg` and the rest of the kernel, with the links and the receivers' TCP | about 41% | Only with fewer packets. One acknowledgement per piece would save an eighth of them, but [draws loss probes](wake-ups.md). |
| Timer interrupts, mostly for packets that wait in an emulated link's queue | 18% | Pacing at 95% of the link [saved a tenth](paced-path-cpu.md), and costs every real farm 5% of the wire time. |
| User space; no symbol has over 1.2% | 23% | Prefetches could hide about 3%. |
| Sleeping and waking | 9% | Half, with the status sent at the batch's wake-up. That adds 9 ms of latency, and needs bursts of 19 ms. |
| Status and batch | 4% | The same |
| Polls of the send window | 4% | A write would lose its tail probe. |
