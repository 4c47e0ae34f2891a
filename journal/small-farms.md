# Balance in small farms

## Problem

With 8 to 40 receivers and shares below about 20 frames, a count can be more than 1.1 frames from its
share (P5). The simulator's `balance` profile was given larger shares for that reason. With its original
shares, 8 of the seeds 1 to 1,000 fail.

## A model

A receiver's count is within one frame of its share of virtual time, but the checker's share comes from
the window's total, which is off too when the farm is small. We compared four orders in a model without
faults or latency: 400 farms of 8 to 40 receivers, with equal or up to fourfold capacities. The checker
may count any subset as healthy, so each was also judged on a random half or more.

| Order | Farms outside the bound | Judged on a subset | Worst, in frames for a bound of 1.1 |
|---|---|---|---|
| Stride | 38 | 42 | 1.33 |
| Earliest deadline among eligible turns | 50 | 53 | 1.37 |
| Tijdeman's rule | 54 | 51 | 1.37 |
| Stride, limited by the counts of the last 60 s | 0 | 4 | 1.12 |

Quota rules bound the error since the start, and a window has that error at both ends, so they gain
nothing. Only the last rule helps.

## The last rule in the scheduler

Commit 0311be7 has the rule, in about 170 lines, and the original shares; a463043 removes both. Every
replica keeps the saves of the last 60 s. From them, each receiver gets a release time, before which a save
would be one too many, and a deadline. The leader takes the earliest deadline when the deadlines leave no
spare frame, and otherwise the earliest released turn. A margin narrows the bound, to allow for the error
of the estimated share.

The table counts the `balance` seeds that break P5, among those whose smallest share is below 12. We tuned
on the first range and ran the second once.

| Order | Margin, frames | Seeds 1 to 1,000 (201) | Seeds 1,001 to 4,000 (652) |
|---|---|---|---|
| Stride | | 8 | 18 |
| Window by each replica's clock, mean frame period | 0 | 9 | |
| | 0.05 or 0.1 | 6 | |
| | 0.15 | 5 | |
| | 0.25 | 44 | |
| Window by the log's time, median frame period | 0.05 or 0.1 | 6 | |
| | 0.15 | 5 | 15 |

In the second range only 3 seeds fail in both orders. The first failing window of a seed is at most 1.16
frames off with stride, and up to 1.56 with the rule. The model had promised a tenth of the failures. It had
no faults, and in the traces of the failing seeds these matter:

- The leader cannot know the share. The promise leaves out every receiver that had a fault, also one that
  the leader never saw. In seed 663, a delay of 48 ms excludes 20 of 40 receivers.
- The share of a window depends on its end. In seed 300, 12 of 29 receivers fail in its last 4 s.
- A silence or a drop changes the number of frames in the window after the earlier turns were placed.

A larger margin would cover these, but beyond 0.1 it leaves some receivers a single allowed count, which
cannot hold in every window. The rule was dropped at that time. [A later form](bugs/small-share-bound.md) of it is in use.

## A drop that these seeds found

With the original shares and stride scheduling, seed 1,520 drops a frame while healthy receivers are free.
The disks of 15 of 40 receivers are slow, and five attempts in a row go to four of them. An attempt that has
every piece may use half of the remaining time for its sync: 860, 429, 212 and 173 ms here. At 4 Hz, few
receivers have failed before, so the retry cannot tell the slow ones from the others. A shorter timeout gives
more attempts, but would revoke large frames on a healthy disk; we have not measured that trade.
