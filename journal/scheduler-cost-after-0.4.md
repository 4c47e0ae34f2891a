# The cost of the scheduler's changes for stalling hosts

Did the changes from bfbfa933 (before) to 20ea8708 (after) cost latency, frames or CPU time, and does `production.toml` keep every frame with a tenth of each CPU taken?

- **It does not keep every frame.** Under that load, one of three runs dropped 11 frames and had late outcomes. Before, two of three dropped frames: 208 and 19.
  So the load can reproduce drops, which the single runs in [overload-evidence](overload-evidence.md) had suggested it could not. Only passes with a host wait above 60 s had them.
- Under the load, the busiest replica used 7% more CPU time (medians). It used 2 to 5% less in the other scenarios.
- Without the load, no cost shows. All nine runs passed, against eight before.
- The host wait was higher before than after, so the lower tails are no proven gain. Only pass 3 had a quiet host for both.

## Method

One virtual machine with 32 AMD EPYC cores ran the two commits alternately, three passes each, with `tfb-cluster run FILE --duration-s N` and every check on.

| Scenario | Duration | Faults |
|---|---|---|
| `production` | 36 s | All five, at 4, 10, 18, 24 and 30 s, for 3 s each (the isolation for 4 s) |
| `silent_faults` | 18 s | The first three, at 2, 7 and 13 s |
| `fast_links` | 15 s | All three, at 2, 6 and 9 s |
| `production`, loaded | 36 s | As `production`. A `SCHED_FIFO` loop on each CPU took 9.6 to 9.7% of it, in log-normal bursts (median 50 ms, sigma 0.8, at most 300 ms), with the same seeds in every run |

`slow_uplink` and `farm_slowdown` were not run, for lack of time.
The host wait is the time for which the virtual CPUs waited for the host's. It is known only for a whole pass of four scenarios, about 5,500 CPU seconds.

## Every run

CPU figures are mean cores. `production` offers 12,858 frames, `silent_faults` 6,429 and `fast_links` 168,672.

| Scenario | Commit, pass | Host wait (s) | Drops | p50 / p99 / max (ms) | Elections | Busiest replica | Replicas | Senders | Receivers |
|---|---|---|---|---|---|---|---|---|---|
| `production` | before 1 | 304 | 0 | 418 / 1,164 / 1,698 | 3 | 0.420 | 1.23 | 11.32 | 7.05 |
| | before 2 | 111 | 0 | 237 / 381 / 485 | 3 | 0.417 | 1.23 | 9.88 | 3.71 |
| | before 3 | 8 | 0 | 233 / 307 / 470 | 3 | 0.404 | 1.20 | 9.65 | 3.60 |
| | after 1 | 53 | 0 | 233 / 297 / 488 | 3 | 0.398 | 1.17 | 9.32 | 3.51 |
| | after 2 | 67 | 0 | 232 / 287 / 485 | 3 | 0.405 | 1.20 | 9.38 | 3.49 |
| | after 3 | 7 | 0 | 230 / 289 / 468 | 3 | 0.401 | 1.18 | 9.17 | 3.48 |
| `silent_faults` | before 1 | 304 | 0 | 31 / 60 / 109 | 2 | 0.507 | 1.30 | 4.70 | 1.95 |
| | before 2 | 111 | 0 | 29 / 48 / 98 | 2 | 0.504 | 1.29 | 4.53 | 1.81 |
| | before 3 | 8 | 0 | 30 / 49 / 101 | 2 | 0.515 | 1.34 | 4.77 | 1.93 |
| | after 1 | 53 | 0 | 29 / 51 / 101 | 2 | 0.470 | 1.21 | 4.28 | 1.76 |
| | after 2 | 67 | 0 | 28 / 53 / 101 | 2 | 0.505 | 1.26 | 4.34 | 1.79 |
| | after 3 | 7 | 0 | 28 / 44 / 81 | 2 | 0.481 | 1.21 | 4.13 | 1.69 |
| `fast_links` | before 1 | 304 | **6,726** | 301 / 1,608 / 1,729 | 1 | 0.680 | 1.52 | 9.74 | 4.93 |
| | before 2 | 111 | 0 | 309 / 1,231 / 1,315 | 1 | 0.702 | 1.58 | 9.94 | 4.71 |
| | before 3 | 8 | 0 | 292 / 352 / 537 | 1 | 0.687 | 1.50 | 9.61 | 4.14 |
| | after 1 | 53 | 0 | 285 / 327 / 413 | 1 | 0.640 | 1.44 | 8.99 | 3.85 |
| | after 2 | 67 | 0 | 289 / 330 / 458 | 1 | 0.674 | 1.46 | 8.98 | 3.89 |
| | after 3 | 7 | 0 | 289 / 329 / 463 | 1 | 0.679 | 1.49 | 9.18 | 3.95 |
| `production`, loaded | before 1 | 304 | **208** | 726 / 1,421 / 1,785 | 3 | 0.398 | 1.16 | 10.07 | 6.46 |
| | before 2 | 111 | **19** | 670 / 1,227 / 1,843 | 3 | 0.415 | 1.22 | 10.19 | 6.82 |
| | before 3 | 8 | 0 | 359 / 653 / 1,168 | 4 | 0.430 | 1.24 | 10.37 | 6.19 |
| | after 1 | 53 | 0 | 473 / 945 / 1,347 | 4 | 0.445 | 1.23 | 10.21 | 6.57 |
| | after 2 | 67 | **11** | 630 / 1,253 / 1,802 | 3 | 0.421 | 1.20 | 10.12 | 7.06 |
| | after 3 | 7 | 0 | 300 / 646 / 909 | 4 | 0.454 | 1.29 | 10.71 | 5.33 |

The four runs with drops failed, and all of their drops count as avoidable. The other 20 had no violation.

| Failed run | Drop reasons | Violations |
|---|---|---|
| `production`, loaded, after 2 | 11 `no_bandwidth` | 4 outcome (the first after 2.012 s), 11 retention, 11 goodput |
| `production`, loaded, before 1 | 208 `no_bandwidth` | 2 outcome, 18 retention, 3 balance, 208 goodput |
| `production`, loaded, before 2 | 19 `no_bandwidth` | 3 outcome, 19 retention, 19 goodput |
| `fast_links`, before 1 | 6,188 `scheduler_unavailable`, 538 `no_bandwidth` | 68 retention, 6,188 failover, 538 goodput |
