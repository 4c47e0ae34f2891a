# Frames that have time for only two attempts

**Problem.** At `84ce8c1`, 5% of the simulator's `real-size` seeds had an avoidable drop, and 10% of `overloaded` failed.
Nearly all had 25 Gb/s links, where a frame takes 0.73 s of its 1.7 s. We had assumed that the leader's window was at
fault. A trace of the senders' queue delays showed up to 1.1 s on links at 27% load, so the first cause was in the sender.

## Changes

Failures in the `real-size` seeds 600,001 to 601,200, which guided the work. Each row includes those above it. Differences
of less than about five are noise: any change reshuffles the seeds.

| Cause | Change | Commit | Failures |
|---|---|---|---|
| | None | `84ce8c1` | 59 |
| Writes to one congested rack filled the send window, and were the oldest, so they kept it | A write that TCP holds back without a long queue does not count. `SO_MEMINFO` tells it from one that waits for the host's own link | `0b3e346` | 50 |
| A restarted sender sent every open piece again. They shared its link, so the oldest ended no sooner than the newest | The greeting carries the offset of a partial piece | `0b3e346` | 38 |
| A cut path showed only when the other pieces were complete, and any sender's silence excused it | A piece that is overdue for 160 ms is a stall, and names its sender | `e51149e` | 36 |
| Unmeasured receivers looked infinitely fast | They get the mean rate of those with the same declaration. The simulator also gave receivers on one link one host name | `e79e3ec` | 28 |
| A link declared at half its rate paced a frame over 1.47 s | Above 0.5 s, the first frame runs under grants and measures the link | `e79e3ec` | 12 |
| The save that proves a lag came a whole wire time later; forecasts ignored a link that became slow; after a wave of expiries the window collapsed | Reports count as evidence; forecasts use the last two intervals; a stale mean duration cannot shed every frame | `76273cb`, `a7a2c78` | 10 |

In 220 `overloaded` seeds, `a7a2c78` alone took the failures from 14 to 8. Before it, the mean duration stayed at 1.6 s
with one attempt open, which shed all frames. The idle time then counted as a rate of 4 Hz, and the drops named healthy
senders, because the bottleneck had no queue.

The verification has a price. In `slow_links.toml`, each receiver's first frame takes 830 ms instead of 740.

## Defects that these changes exposed or caused

| Found by | Defect | Change |
|---|---|---|
| `real-farm` seed 104 | Grants began at sender `frame_id % 240`. At 25 Gb/s a receiver advances by one sender per frame period, so 250 frames reached the same sender at once. The small shapes cannot show this | The first sender is scattered: 745 ms instead of 1,205 |
| `slow_links.toml`, 2 drops | Both ends pace an early assignment by their own guess of its size, so punctual pieces looked like a cut path. A burst during the verification also made a link look 10% faster | No cut path for such frames; only a link that was shown to be faster may exceed its declaration |
| The audit, with one piece that is 90% of its frame | An overdue piece went out at once, and its queue at the receiver counted as the sender's | One connection has at most 28 ms of the declared rate unacknowledged. One write of that size made the limit grow, as it counted as the path's delay; it is half now |
| The audit, with such pieces at an overloaded sender | Goodput fell from 101% to 46-69% | See below |

For the last, we first suspected the cut-path report, wrongly: without it the goodput was 68%. Then one run without the two
new window rules gave 106%, and its repeat 67%. The main cause was an older rule, that a sender's queue does not
excuse an attempt which newer frames have passed. Frames with small pieces always pass. That rule had been for slow receivers
that fill a sender's window, which the sender now prevents itself. Two seeds per variant:

| Rule for passed attempts | Congested window shared among | Goodput |
|---|---|---|
| Kept | All connections | 48, 53% |
| Kept | Two | 76, 83% |
| Deleted | All | 60, 85% |
| Deleted | The probed number of writes | 93, 96% |
| Deleted | Two | 101, 103% |
| Deleted | All, with shares of at least 256 KiB (`ff881b9`) | 96, 101% |

Sharing is needed on [separate machines](scale.md) whose single connections are slow. The last row is a compromise with a
threshold in bytes, so at this point a scale model does not behave like the real size.

## Tried and removed

- **Simulated writes as large as the real senders that one stands for.** It was meant to restore oldest-first after an outage.
  32 of 1,800 seeds failed instead of 24. The likely reason: the fluid model lets a whole write pass the sender's link and wait in the fabric.
- **A retry prefers a link that leaves time for another.** 10 of 1,200 failed, as before.
- **A sender's queue delay includes its writes' time in the sockets.** One overload audit had lost 20% at the onset, with no
  queue reported. Three runs each: 108 to 112% without it, 102 to 113% with it.
- **A stalled attempt stays in the window while the retry budget is empty.** Twelve overload audits each, beside a full-shape
  scenario of higher priority: 7 failed without it (goodput 87 to 113%, and late outcomes), and 6 with it (75 to 111%).
- **Drops name the clearest recent ranking of the senders.** It corrected 2 of the 9 `overloaded` seeds with wrong names. In six
  others a rack of receivers is the bottleneck, and a frame that the window delayed expires on a healthy rack.

A retry is now judged by the speed of later attempts (`29501ff`). That gained nothing measurable, and chains of
`slow_transfer` revocations remain.

## CPU overload

With all nodes on two cores at about 1.5 times their capacity, 20 outcomes were up to 42 ms late: frames were admitted at an age of
1.3 s, because the statuses had waited in the same queue. Shedding now starts earlier by the queue's delay and lasts longer.
One run after that had a maximum of 1.5 s.

Beyond that it still fails. `production.toml` on 7 cores saved about 150 frames a second, with 7 late outcomes. On 4 cores it
saved 7%, with two elections a second. Each new leader admitted a whole window, and attempts that it had inherited expired
without giving a sample.

## What still fails

- A retry that starts with barely its wire time left meets any second delay: a backlog at 80% sender load, a busy rack, or a second faulty receiver.
- A slow disk shows only when the transfer is complete, which on 25 Gb/s is too late. The checker counts from the fault's start.
- After a sender's isolation, its connections are in TCP's backoff. The simulator lacks the probes that end it.
- A link that becomes slow makes its attempt look like one that would just finish.

A second attempt beside the first would remove the choice between waiting and revoking in several of these. It needs two open
attempts per frame in the replicated state, and was not built.
