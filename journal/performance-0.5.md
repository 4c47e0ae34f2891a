# The runs behind the figures of release 0.5.0

Release 0.4.0 (`21440ce4`) and the new source ran alternately, three times each, with `./dev build`, default timing, every check on and no warm-up run.
Each series had its own otherwise idle virtual machine with 32 AMD EPYC cores, which first touched 72 GiB of memory. The rows are in the order of the runs.
*Steal* is the sum over all CPUs from `/proc/stat`, during a scenario with its start and its check. Latencies are p50, p99, p99.9 and maximum in ms, and CPU figures are mean cores.

| Series | Commit of 0.5.0 | Scenarios of a round | Wait that the host counted for each round, s |
|---|---|---|---|
| 1 | `632bff4d` | `real_size_farm` | At most 1 |
| 2 | `6004be64` | `production`, `fast_links`, `leader_links`, `backlog_scans` | 91, 11, 40, 80, 24, 132 |
| 3 | `ced2cf87` | `crashes`, also with the first version; loaded `production` | 9, 5, 3, 4, 24, 4 |

Fixes landed between the series. The one on the path of every piece is `8007cbdb`, in the send window, which series 1 and 2 lack.

## `production`

Every run saved all 32,143 frames without a violation, and had three elections for its three leader faults. Links lost at most 0.003% of their packets.

| Release | Steal, s | Latency | Senders + receivers | Busiest replica | Segments per piece | Worst share deviation | Slowest frame: due at, attempts |
|---|---|---|---|---|---|---|---|
| 0.4.0 | 53 | 230, 307, 409, 493 | 10.07 + 4.06 | 0.44 | 6.0 | 7.4% | 65.3 s, 1 |
| 0.5.0 | 2 | 227, 269, 315, 446 | 8.56 + 2.87 | 0.40 | 6.3 | 7.4% | 65.1 s, 2 |
| 0.4.0 | 32 | 229, 283, 391, 469 | 10.23 + 4.04 | 0.45 | 6.0 | 7.4% | 65.1 s, 1 |
| 0.5.0 | 54 | 236, 540, 672, 699 | 9.87 + 3.29 | 0.45 | 6.3 | 7.5% | 65.5 s, 1 |
| 0.4.0 | 9 | 226, 274, 360, 412 | 9.86 + 3.88 | 0.43 | 6.0 | 7.5% | 65.3 s, 1 |
| 0.5.0 | 101 | 241, 402, 492, 654 | 10.39 + 3.43 | 0.46 | 6.3 | 7.4% | 16.9 s, 2 |

The CPU ratios of the pairs are 0.81, 0.92 and 1.01. At similar steal (2 and 9 s, 54 and 53 s), they are 0.83 and 0.93. Five of the six slowest frames were due just after 70 receivers restarted.

**The tail of 0.5.0 was longer in two pairs,** also at equal steal: a p99 of 540 against 307 ms. The sum of the steal does not say when it came, so the next runs applied an equal load.

## `production` with a tenth of each CPU taken

The scenario was shortened to 36 s, with its five faults at 4, 10, 18, 24 and 30 s, for 3 s each (the isolation for 4 s). A `SCHED_FIFO` loop on each CPU took 9.9 to 10.0% of it,
in log-normal bursts (median 50 ms, sigma 0.8, at most 300 ms), with the same seeds in every run.

| Release | Steal, s | Drops of 12,858 | Latency | Senders + receivers | Busiest replica | Elections without a fault | Link packets lost |
|---|---|---|---|---|---|---|---|
| 0.4.0 | 5 | 0 | 387, 658, 727, 1,073 | 10.73 + 6.64 | 0.45 | 1 | 0.004% |
| 0.5.0 | 1 | 0 | 272, 509, 610, 739 | 9.61 + 4.52 | 0.42 | 0 | 0.042% |
| 0.4.0 | 1 | 0 | 301, 570, 677, 795 | 10.45 + 5.59 | 0.45 | 5 | 0.003% |
| 0.5.0 | 3 | 0 | 280, 539, 623, 753 | 9.93 + 4.65 | 0.44 | 1 | 0.050% |
| 0.4.0, **failed** | 19 | 1 `no_bandwidth` | 443, 1,307, 1,479, 1,797 | 10.23 + 6.79 | 0.42 | 4 | 0.011% |
| 0.5.0 | 2 | 0 | 308, 632, 714, 847 | 10.33 + 5.46 | 0.44 | 1 | 0.044% |

The failed run had one violation each of `retention`, `failover` and `goodput`. Here 0.5.0 had the shorter tail in each pair, but its links lost 4 to 19 times more packets, which was not traced.
The host was quiet; [earlier runs](scheduler-cost-after-0.4.md) dropped frames under this load only when it was busy too.

## `fast_links`

| Release | Steal, s | Saved of 787,136 | Latency | Senders + receivers | Busiest replica | Elections without a fault | Revocations |
|---|---|---|---|---|---|---|---|
| 0.4.0, **failed** | 37 | 646,620 | 649, 1,289, 1,442, 1,603 | 9.27 + 5.08 | 0.71 | 4 | 2,734 |
| 0.5.0 | 1 | All | 280, 315, 332, 443 | 8.10 + 3.48 | 0.59 | 0 | 350 |
| 0.4.0, **failed** | 4 | 725,794 | 494, 1,240, 1,366, 1,455 | 9.34 + 4.67 | 0.71 | 4 | 1,666 |
| 0.5.0 | 20 | All | 291, 325, 359, 505 | 8.75 + 3.85 | 0.64 | 0 | 359 |
| 0.4.0, **failed** | 2 | 748,847 | 392, 1,229, 1,300, 1,407 | 9.01 + 4.49 | 0.62 | 3 | 1,136 |
| 0.5.0 | 19 | All | 293, 330, 363, 448 | 8.88 + 3.93 | 0.66 | 0 | 349 |

The drops were `scheduler_unavailable`, each a `failover` violation, and 468 `no_credit` in the first run. The slowest frames of 0.5.0 were retried after the receivers' pause.

## `leader_links`

All six runs **failed**. None had an election without a fault. Twice the rate was not run.

| Release | Steal, s | Saved of 1,079,526 | Latency | Senders + receivers | Busiest replica | Revocations |
|---|---|---|---|---|---|---|
| 0.4.0 | 0 | 769,299 | 289, 946, 1,010, 1,053 | 4.39 + 3.86 | 0.90 | 452 |
| 0.5.0 | 1 | 1,046,758 | 138, 967, 1,024, 1,082 | 5.61 + 6.25 | 0.97 | 3,564 |
| 0.4.0 | 3 | 690,547 | 272, 875, 983, 1,006 | 4.34 + 3.69 | 0.89 | 512 |
| 0.5.0 | 3 | 1,048,737 | 513, 870, 963, 1,007 | 5.92 + 7.12 | 1.00 | 4,654 |
| 0.4.0 | 0 | 726,784 | 282, 893, 976, 999 | 4.31 + 3.74 | 0.89 | 548 |
| 0.5.0 | 7 | 1,029,239 | 551, 1,027, 1,118, 1,721 | 5.86 + 7.33 | 0.99 | 4,965 |

The drops were `scheduler_unavailable`, each a `failover` violation, except 175 `missing_piece` in the last run. Those were no violation, and were not traced;
that run's slowest frame was due in its last 2 ms and had no attempt. The first drops of 0.5.0 came at 22.6, 13.7 and 13.1 s, and those of 0.4.0 within 3 s.

## `backlog_scans`

All six runs **failed**. None had an election without a fault.

| Release | Steal, s | Saved of 164,999 | Latency | Senders + receivers | Busiest replica | Violations |
|---|---|---|---|---|---|---|
| 0.4.0 | 1 | 51,576 | 826, 1,716, 1,729, 1,732 | 1.57 + 6.16 | 0.56 | 113,423 `goodput`, 30,758 `failover`, 63 `retention` |
| 0.5.0 | 7 | 140,261 | 362, 1,165, 1,249, 1,642 | 5.38 + 8.67 | 1.01 | 24,738 `failover` |
| 0.4.0 | 1 | 52,801 | 827, 1,579, 1,717, 1,728 | 1.55 + 5.87 | 0.58 | 112,198 `goodput`, 30,570 `failover`; 5 errors of the run |
| 0.5.0 | 3 | 144,470 | 426, 1,175, 1,260, 1,315 | 5.48 + 9.07 | 0.98 | 20,529 `failover` |
| 0.4.0 | 13 | 38,152 | 955, 1,767, 1,800, 1,812 | 1.71 + 10.19 | 0.67 | 70,575 `goodput`, 67,362 `failover`, 4,880 `outcome`, 334 `retention` |
| 0.5.0 | 5 | 145,215 | 456, 1,117, 1,175, 1,528 | 5.42 + 8.77 | 1.02 | 19,784 `failover` |

All drops of 0.5.0 were `scheduler_unavailable`. Those of 0.4.0 were `no_bandwidth`, except 51,392 `scheduler_unavailable` and 4,880 `transfer_timeout` in its last run.

## `crashes`, also with the first version

The first complete version is `5af6109`. Each version ran with its own launcher and checker. Every run saved all 32,143 frames without a violation. The scenario kills two leaders.

| Version | Steal, s | Latency | Senders + receivers | Replicas | Busiest replica | Elections |
|---|---|---|---|---|---|---|
| First | 3 | 18, 39, 102, 177 | 4.73 + 1.02 | 1.94 | 0.67 | 4 |
| 0.4.0 | 1 | 28, 41, 61, 79 | 4.05 + 1.19 | 1.29 | 0.46 | 2 |
| 0.5.0 | 4 | 28, 41, 65, 87 | 4.27 + 1.28 | 1.35 | 0.47 | 2 |
| First | 1 | 17, 23, 49, 70 | 4.39 + 0.97 | 1.87 | 0.65 | 3 |
| 0.4.0 | 1 | 28, 40, 64, 92 | 4.01 + 1.17 | 1.27 | 0.45 | 2 |
| 0.5.0 | 1 | 28, 41, 58, 93 | 4.00 + 1.18 | 1.26 | 0.44 | 2 |
| First | 1 | 18, 23, 48, 68 | 4.75 + 1.02 | 1.93 | 0.67 | 3 |
| 0.4.0 | 3 | 28, 41, 59, 81 | 4.17 + 1.21 | 1.32 | 0.46 | 2 |
| 0.5.0 | 3 | 28, 41, 65, 85 | 4.13 + 1.22 | 1.30 | 0.46 | 2 |

The two releases are level. The first version has a median that is 10 ms lower, with [half the batch period](performance-0.1.md), and its replicas take about 1.5 times the CPU time.
Its checker may count elections differently.

## `real_size_farm`

16 x 40 with 9 MB pieces at 100 Hz for 30 s, through a leader's kill and the pauses of a receiver and of a sender. Every run saved all 3,000 frames without a violation, with at most 1 s of steal.

| Release | Latency | Senders + receivers | Busiest replica |
|---|---|---|---|
| 0.4.0 | 30, 302, 423, 471 | 4.47 + 5.95 | 0.36 |
| 0.5.0 | 31, 81, 301, 331 | 4.48 + 5.96 | 0.37 |
| 0.4.0 | 30, 275, 402, 478 | 4.42 + 5.90 | 0.35 |
| 0.5.0 | 32, 89, 292, 349 | 4.61 + 6.11 | 0.39 |
| 0.4.0 | 31, 327, 409, 623 | 4.62 + 6.16 | 0.36 |
| 0.5.0 | 30, 77, 286, 317 | 4.42 + 5.81 | 0.36 |

## What stands in the way

- **The leader's thread.** The busiest replica takes a whole core in `leader_links` and `backlog_scans`, with little steal. [leader-frame-cost](leader-frame-cost.md) has its profile.
- **The senders' cost per packet.** They take three quarters of the nodes' CPU time in `production`, and the segments per piece rose from 6.0 to 6.3. See [cost-per-packet](cost-per-packet.md).
- **A busy host.** The one quiet run of `production` met its maximum, and the other two did not.

`./dev bench` was not run again, so the comparisons with ZeroMQ and `sendfile` remain [those of 0.4.0](performance-0.4.md#dev-bench).
