# The runs after the speed work that followed 0.4.0

Release 0.4.0 (`21440ce4`) and `922f8fbc` ran alternately, three times each, on one otherwise idle virtual machine with 32 AMD EPYC cores. A round ran the four
[workloads](../docs/reference/performance.md#workloads) in turn, at full length, with default timing and every check on. The rows are in the order of the runs.
Two later fixes, of forced recoveries and of the choice between a crowded host and a slow link, were not measured.

**The host was busy, and no target was met in all three runs.** *Steal* is the sum over all CPUs from `/proc/stat`, during a scenario with its start and its check.
The host counted these waits for the six rounds: 1,497 s (0.4.0), 604, 219 (0.4.0), 390, 684 (0.4.0) and 109. The last round is the only one that is nearly quiet.
Touching 40 GB of memory beforehand did not keep the first round from being the worst.

## `production`

Every run had three elections, for its three leader faults. At most 0.05% of the links' packets were lost, and 0.005% with `922f8fbc`.

| Version | Steal, s | Saved of 32,143 | p50, p99, p99.9, maximum in ms | Senders + receivers, cores | Busiest replica | Segments per piece | Context switches, millions | Worst share deviation |
|---|---|---|---|---|---|---|---|---|
| 0.4.0, **failed** | 875 | 27,248 | 861, 1,545, 1,729, 1,786 | 9.5 + 6.9 | 0.41 | 5.5 | 16.3 | 10.7% |
| `922f8fbc` | 137 | All | 239, 460, 597, 957 | 9.8 + 3.5 | 0.42 | 6.3 | 18.6 | 7.6% |
| 0.4.0 | 184 | All | 247, 488, 593, 991 | 10.8 + 4.8 | 0.46 | 6.1 | 21.9 | 7.4% |
| `922f8fbc` | 225 | All | 249, 637, 717, 765 | 10.5 + 3.7 | 0.47 | 6.3 | 18.2 | 7.5% |
| 0.4.0, **failed** | 658 | 28,895 | 830, 1,547, 1,747, 1,853 | 9.9 + 7.4 | 0.42 | 5.8 | 17.3 | 9.6% |
| `922f8fbc` | 46 | All | 235, 308, 390, 524 | 9.9 + 3.2 | 0.44 | 6.3 | 18.0 | 7.5% |

The failed runs dropped frames as `no_bandwidth`, and 13 as `missing_piece`. They had 10 and 14 `outcome` violations, 8 and 5 of `retention`, and the first one of `balance`.
The new version never met that much steal, so they do not show that it is more robust. Against the one run of 0.4.0 that passed, the two runs with similar steal took 0.86 and 0.91 of the CPU time.

The phases of saved frames come from the ledger's `age_us`, as p50, p90, p99 and maximum in ms. [Their limits](where-the-time-goes.md) are about 5 and 187 ms without a fault.

| Version | Steal, s | First piece to last assignment | Assignment to save | Both |
|---|---|---|---|---|
| 0.4.0 | 875 | 276, 596, 855, 1,429 | 529, 756, 935, 1,242 | 868, 1,182, 1,499, 1,718 |
| `922f8fbc` | 137 | 23, 57, 80, 452 | 205, 238, 366, 622 | 226, 290, 438, 923 |
| 0.4.0 | 184 | 24, 91, 154, 731 | 209, 268, 350, 697 | 233, 358, 468, 984 |
| `922f8fbc` | 225 | 26, 56, 88, 370 | 210, 239, 530, 673 | 236, 290, 614, 740 |
| 0.4.0 | 658 | 246, 529, 860, 1,424 | 532, 784, 1,093, 1,321 | 815, 1,250, 1,499, 1,706 |
| `922f8fbc` | 46 | 20, 26, 60, 288 | 204, 223, 243, 402 | 223, 244, 294, 520 |

The new version's slowest frames were due at 86.2, 65.9 and 59.8 s. The second had a single attempt, and the third was due just before a rack's kill.

## `fast_links`

| Version | Steal, s | Saved of 787,136 | p50, p99, p99.9, maximum in ms | Senders + receivers, cores | Busiest replica | Elections without a fault | `outcome`, `retention` violations |
|---|---|---|---|---|---|---|---|
| 0.4.0, **failed** | 618 | 423,946 | 587, 1,556, 1,732, 1,755 | 7.9 + 3.8 | 0.71 | 0 | 0, 0 |
| `922f8fbc`, **failed** | 315 | 588,712 | 905, 1,468, 1,561, 1,764 | 10.2 + 7.4 | 0.73 | 0 | 8, 26 |
| 0.4.0, **failed** | 27 | 680,806 | 435, 1,702, 1,745, 1,786 | 9.1 + 4.6 | 0.65 | 8 | 1,439, 0 |
| `922f8fbc`, **failed** | 88 | 744,868 | 387, 1,403, 1,607, 1,710 | 10.2 + 5.7 | 0.70 | 0 | 0, 0 |
| 0.4.0, **failed** | 17 | 644,777 | 610, 1,706, 1,735, 1,772 | 9.0 + 4.7 | 0.69 | 9 | 770, 0 |
| `922f8fbc` | 33 | All | 293, 335, 375, 507 | 8.9 + 3.9 | 0.65 | 0 | 0, 0 |

Over nine tenths of each run's drops were `scheduler_unavailable`. These runs' records were not kept. A later run of the new version on only 7 CPUs had 88 `retention`
violations: each was a frame that was dropped after its receiver had failed, and none an early release. It also had 22,705 outcomes after about 2.05 s.

## `leader_links`

The benchmark's timeout of 80 s was too short: it interrupted all six runs after their last frame, and only the first wrote a report. The other counts come from the
last progress line, in which saved and dropped frames add up to all frames. So those five runs are **unchecked**, and have no latency or drop reasons. Twice the rate was not run.

| Version | Steal, s | Saved of 1,079,526 | Retries |
|---|---|---|---|
| 0.4.0 | 0 | 744,273 | |
| `922f8fbc` | 97 | 816,349 | 1,585 |
| 0.4.0 | 0 | 713,221 | 576 |
| `922f8fbc` | 69 | 886,305 | 4,655 |
| 0.4.0 | 0 | 717,647 | 616 |
| `922f8fbc` | 14 | 994,471 | 3,830 |

In the first, all drops were `scheduler_unavailable`, the p50 was 299 ms and the maximum 1,037, and the busiest replica took 0.88 core.
Only the new version had steal, in all three pairs. It may cause that itself, by giving the data nodes more frames; that was not measured.

## `backlog_scans`

All six runs **failed**. None had an election without a fault.

| Version | Steal, s | Saved of 164,999 | p50, p99, p99.9, maximum in ms | Senders + receivers, cores | Busiest replica | Segments per piece | `outcome`, `retention` violations |
|---|---|---|---|---|---|---|---|
| 0.4.0 | 2 | 33,611 | 1,139, 1,756, 1,767, 1,774 | 1.8 + 11.4 | 0.69 | 9.5 | 3,477, 454 |
| `922f8fbc` | 53 | 109,502 | 360, 1,314, 1,405, 1,558 | 4.5 + 7.3 | 0.91 | 22.6 | 0, 0 |
| 0.4.0 | 6 | 40,508 | 842, 1,752, 1,793, 1,808 | 1.6 + 7.8 | 0.64 | 9.3 | 773, 332 |
| `922f8fbc` | 6 | 144,584 | 356, 1,242, 1,357, 1,441 | 5.6 + 8.7 | 1.02 | 30.3 | 0, 0 |
| 0.4.0 | 7 | 36,948 | 1,226, 1,769, 1,829, 1,846 | 1.7 + 11.8 | 0.68 | 9.6 | 0, 385 |
| `922f8fbc` | 13 | 134,693 | 455, 1,276, 1,336, 1,385 | 5.3 + 8.6 | 0.95 | 28.4 | 0, 0 |

0.4.0 dropped most frames as `no_bandwidth`. All drops of the new version were `scheduler_unavailable`.

## The other scenarios

Shortened copies of `fast`, `crashes`, `silent_faults`, `real_size_farm`, `real_size_paced` and `real_size_receiver` ran three times each with `bfbfa933`,
alternately with 0.4.0, and with 5 to 24 s of steal. All 36 runs passed, with about equal medians and p99s. The receivers took 6 to 7% more CPU time in `crashes` and
`silent_faults`, and the schedulers 11% less in `fast`.

## What stands in the way

- **The leader's cost per frame.** It takes a whole core in `backlog_scans`, also with little steal. Slot reports are the largest part of a [flat profile](leader-frame-cost.md).
  [Statuses](status-merging.md) are no longer the limit, a [thread for the sockets](leader-threads.md) cost other shapes more than it gained, and the [limiter](load-limiter.md) decides only what is shed.
- **No reserve for steal.** `fast_links` saved everything with 33 s of steal, 95% with 88 s and 75% with 315 s.
- **The kernel's cost per packet.** Senders take three quarters of the nodes' CPU time in `production`, and most of that is [packets and link emulation](cost-per-packet.md).
  The receivers' part fell with their [wake-ups](wake-ups.md), but the segments per piece did not.
- **A second attempt.** A receiver that fails at a frame's last byte [costs about 465 ms](slowest-frame.md), and a busy host adds to that. No run here had a quiet host.

[Where the time goes](where-the-time-goes.md) has the waits, and the runs on separate machines.
