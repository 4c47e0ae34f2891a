# Slow receivers must keep their share

## Problem

On 43 virtual machines, 30 minutes without faults had 1,937 revocations and 56 receivers up to 27%
from their share. The checker counts a receiver on a slow host as healthy, and rightly so. The
ledgers showed three things:

- The path between two hosts stalls for 200 to 400 ms a few times a minute. That costs each affected
  receiver one revocation, and no balance.
- On a host that is slow for longer, every attempt meets the same 80 ms timeout. With 90 ms of delay
  on one receiver host, its 50 receivers saved no frame at all in some windows.
- A common fault also makes turns late. In the lossy audit, hundreds of attempts are dropped together
  while the virtual clock has moved on. One receiver, with two revocations just before, forfeited its
  turn, and saved 11 frames for shares of up to 12.83.

A turn that is *L* strides late leaves windows with `floor(share - L)` frames, and windows 60 s later
with `ceil(share + L)`. The full shape's shares (12.06, 15.16, 18.95) tolerate 0.84 strides or more, but
a share of 11.12 only 0.12, or 0.6 s. A forfeited turn breaks any share that tolerates less than one.

## Changes

`tfb-simulate --profile slow-hosts` has 140 receivers with shares of 11 to 22. Six of its 14 hosts have
an episode of up to 20 s: 30 to 100 ms of delay each way, pauses for two thirds of the time, or a path
that stalls once a second. Seeds 1 to 64:

| Timeout grows to 240 ms | Backoff from 150 ms, not 400 | Turn due for one stride, not half | Seeds that break P5 | Revocations |
|---|---|---|---|---|
| | | | 59 | 6,936 |
| x | | | 2 | 2,736 |
| | x | | 52 | 8,684 |
| | | x | 54 | 7,961 |
| x | x | | 0 | 2,689 |
| x | x | x | 0 | 2,689 |

The timeout does nearly everything. We had expected more from the longer due time; it is kept for
the dropped attempts above, which this profile lacks. A full receiver keeps half a stride: it is
healthy as soon as it has a slot, so its late turn would count in a checked window.

On the 43 machines with the delayed host, 70 s, one run each:

| | Revocations | Receivers out of balance | p99.9 | Maximum |
|---|---|---|---|---|
| Before | 1,548 | 50 | 303 ms | 544 ms |
| After | 72 | 0; worst 7.9% | 231 ms | 625 ms |

The longer timeout applies only to a receiver that has reported since its revocation, so a dead one
never costs it, and retries avoid such receivers. On one machine `silent_faults.toml` had a maximum of
182 ms (220 before).

What failed:

- **A turn due for 1.5 strides** gave a returning receiver four frames in 2 s for a share of one
  (`balance` seed 262). Beyond one stride the window is broken anyway.
- **A path that is blocked for two thirds of the time** still breaks P5 in 4 of 64 seeds, all with shares
  that tolerate a third of a stride or less. With TCP's backoff that is a partition, so the profile's
  path stalls once a second instead.
- **The longer due time made a herd.** After a 3 s pause, all 50 receivers of a host had a late turn,
  and got 50 consecutive frames. The host stalled, the attempts were revoked together, and came back
  together. The simulator has no shared CPU and showed nothing. `ReturnPacer` now admits them 25 ms apart.

| Seven pauses of one receiver host in 64 s, one run each | Revocations outside the pauses | Maximum |
|---|---|---|
| Before all changes | 20 | 446 ms |
| Without the pacer | 538 | 1,426 ms |
| With it | 50 | 485 ms |

## The stall timeout

The same seven pauses, with each `stall_timeout_ms`, one run each, before the pacer existed. The age is
that of the paused receivers' frames at their save. Any frame was about 100 ms old by then, 40 ms of
it from the drift of the senders' clocks.

| Timeout | Revocations outside the pauses | Median age after a revocation | Maximum latency |
|---|---|---|---|
| 50 ms | 488 | 227 ms | 1,059 ms |
| 80 ms | 538 | 250 ms | 1,426 ms |
| 160 ms | 19 | 273 ms | 1,123 ms |
| 300 ms | 1 | 414 ms | 496 ms |

The herd dominates the first and last columns, so they show mainly that a short timeout amplifies an
overload. Five minutes without faults at 80 ms had 76 revocations, all but two from stalled paths,
which a revocation outruns. 80 ms stays: each further millisecond is paid in every silent fault, while a false
revocation now costs one retry and no balance.

Small farms miss the bound for another reason; see [small-farms.md](small-farms.md).
