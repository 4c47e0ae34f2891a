# Performance of 0.1, and the runs after flow control

[docs/reference/performance.md](../docs/reference/performance.md) has the current figures. This entry keeps their origin, an earlier
round, and the figures of 0.1.

## Origin of the current figures

Every scenario ran once at `8a63f0d`. `production` had a p50 of 300 ms and a maximum of 1,532 ms, against 214 and
568 ms in an earlier run. During it, `data_loss` and `slow_links`, the virtual CPUs waited 512 s for the host in
4,376 s of CPU time. A repeat at `d03d115` on a fresh machine was meant to separate the host from the code. It did
not: the wait was 238 s in 2,343 s, with 222 and 1,424 ms. The runs revoked 160 and 106 attempts as `receiver_silent`.
A third run, at `3dfbd1e` on another machine, waited 96 s in 2,383 s and had 217 and 561 ms, with 7 such revocations.
That points to the host; the builds were not alternated on one machine. The rate search ran at `d03d115`.

## Round at `60eb639`

| Scenario, one run each | Result |
|---|---|
| `silent_faults` | Passed; p50, p99, p99.9 and maximum of 28, 44, 81 and 201 ms; busiest replica 0.505 core |
| `crashes` | Passed; 28, 34, 55 and 80 ms |
| `permanent_failures` | Passed; 380 forced drops |
| `real_size_farm` | Passed; 29, 259, 330 and 336 ms |
| `real_size_receiver` | Passed; maximum 166 ms |
| `overload` | Passed; 3,502 `no_credit` |
| `incast` | Passed; maximum 226 ms |
| `data_loss` | **Failed:** 3 drops were misnamed `missing_piece`. Fixed since. |

## Version 0.1

The figures are for 240 senders and 1,400 receivers on one machine, with default settings and every
check on. Other pages have [real piece sizes and incast](../docs/internals/transfer.md),
[separate machines](../docs/reference/scale.md) and [scheduler headroom](../docs/development/testing.md).

### Targets

| Figure | Required | Goal | Measured | Result |
|---|---|---|---|---|
| Maximum latency in `crashes.toml` and `silent_faults.toml` | 400 ms | 250 ms | 85 and 224 ms, the worst of three runs each | Goal met |
| p99.9 latency without faults | 50 ms | 15 ms | 32 ms (31 to 42) in runs of 20 s on a quiet machine; see [scenarios](#scenarios) for longer runs on another one | Requirement met; **goal missed** |
| Highest loss-free rate | 2 x ZeroMQ | 3 x ZeroMQ | 2.5 x ZeroMQ in all three searches, at the top of the searched range | Requirement met; **goal not shown** |
| Whole-machine CPU per piece | 0.5 x ZeroMQ | Raw TCP | 0.87 x ZeroMQ, 2.1 x raw TCP | **Missed** |
| Busiest replica | 0.5 core | 0.25 core | 0.41 core (0.40 to 0.48); up to 0.49 under faults | Requirement met; **goal missed** |
| Private memory of a receiver / sender | 8 / 32 MB | 4 / 16 MB | 0.9 / 1.4 MB; up to 1.0 / 1.8 MB under faults | Goal met |
| Launch to first frame | 15 s | 5 s | 3.6 s (3.3 to 4.1) in nine runs | Goal met |
| Elections and revocations in 30 minutes without faults | None that costs a frame or balance | None | [On one busy machine](../docs/reference/scale.md): one election, which cost nothing, and no revocation | Requirement met there, not shown on separate machines; **goal missed** |

### Method

The figures are those of commit `1002e7d` unless another is named. These commands ran three times, so that
tfb, raw TCP and ZeroMQ alternated. Before each repetition, the earlier commit `e16ef86` ran the two scenarios.
[benchmarks.md](../docs/development/benchmarks.md) defines the systems and when a rate counts as held.

```sh
build/bin/tfb-cluster run scenarios/crashes.toml --output-directory "$(mktemp -d -p /dev/shm)"
build/bin/tfb-cluster run scenarios/silent_faults.toml --output-directory "$(mktemp -d -p /dev/shm)"
./dev bench nominal --duration-s 20 --repeat-count 1 --systems current tcp zmq
./dev bench rate --duration-s 10 --repeat-count 1 --systems current zmq --min-rate-hz 1603 --max-rate-hz 5090
```

The machine was a 32-core AMD EPYC virtual machine with Linux 6.18 that ran nothing else. Its host had
other tenants: the virtual CPUs waited for it for 0.3 to 0.9% of their busy time. The readout emulator runs under
`SCHED_BATCH`, which saves it about 0.3 core; the baselines do not. All traffic is on loopback. Pieces have 4 KiB
in `./dev bench`, and uneven sizes in the two scenarios. The repetitions of each command have the same seed.

The latency of tfb ends when a readout has the committed outcome. That of raw TCP and ZeroMQ ends at the
frame's last byte, and they do not schedule, verify, acknowledge or survive a fault.

### Latency under faults

No run dropped a frame or had a violation. Each had three elections, including the initial one.

| | `crashes`, `1002e7d` | `crashes`, `e16ef86` | `silent_faults`, `1002e7d` | `silent_faults`, `e16ef86` |
|---|---|---|---|---|
| Latency p50, ms | 28, 28, 28 | 28, 28, 28 | 28, 28, 28 | 28, 28, 28 |
| Latency p99, ms | 34, 33, 33 | 36, 33, 33 | 38, 34, 34 | 39, 34, 35 |
| Latency p99.9, ms | 50, 54, 54 | 57, 52, 53 | 80, 71, 68 | 70, 70, 72 |
| Maximum latency, ms | 74, 80, 85 | 82, 78, 85 | 223, 133, 224 | 220, 214, 133 |
| CPU per piece, µs | 88, 81, 84 | 87, 80, 78 | 97, 81, 79 | 82, 81, 84 |
| Busiest replica, cores | 0.41, 0.38, 0.39 | 0.40, 0.39, 0.38 | 0.49, 0.44, 0.43 | 0.44, 0.43, 0.43 |
| Launch to first frame, s | 3.6, 3.6, 3.6 | 5.2, 3.6, 3.6 | 4.0, 3.5, 4.0 | 3.8, 3.7, 3.7 |

The two commits' ranges overlap in every row. In `crashes`, the slowest frame of every run was due just before
a leader was killed. In `silent_faults`, it was due during the one-way partition between one sender and 30 receivers.
That maximum exceeded 200 ms in four of these six runs; the worst of six runs of `6121d5a` and `96a6606` was 143 ms.

### At 357 Hz

No run lost a frame. The last column is the median of three runs in an earlier comparison on the same type of machine.

| | tfb | Raw TCP | ZeroMQ | `baseline` (`5af6109`) |
|---|---|---|---|---|
| CPU per piece, µs | 89, 76, 77 | 36, 38, 37 | 99, 88, 88 | 110 |
| Busiest replica, cores | 0.48, 0.40, 0.41 | | | 0.77 |
| Latency p50, ms | 26, 26, 26 | 1.4, 1.6, 1.5 | 2.7, 2.5, 2.5 | 16 |
| Latency p99, ms | 32, 31, 31 | 2.1, 2.8, 2.3 | 21, 6.4, 6.6 | |
| Latency p99.9, ms | 42, 32, 31 | 2.4, 4.4, 2.7 | 28, 7.9, 9.6 | 21 |
| Maximum latency, ms | 51, 41, 32 | 3.5, 10, 3.5 | 33, 10, 12 | 26 |
| Launch to first frame, s | 4.1, 3.4, 3.3 | | | |

The CPU figure comes from `/proc/stat`, which samples at the kernel's tick and can be too low: the six fault runs
of `1002e7d` gave 79 to 97 µs, while their process times are 86 to 100 µs. In three runs of 75 s (`nominal.toml`),
`6121d5a` had a p99.9 of 34, 34 and 36 ms.

`batch_period_ms` trades latency against CPU. It is 10 by default and was 5 in `baseline`.

### Highest loss-free rate

| | tfb | ZeroMQ |
|---|---|---|
| Rate of each search, Hz | 5,089, 5,089, 5,089 | 2,020, 2,020, 2,020 |
| CPU per piece at those rates, µs | 22, 21, 22 | 57, 58, 58 |
| Latency p99 at those rates, ms | 227, 278, 298 | 18, 22, 19 |
| Maximum latency at those rates, ms | 270, 315, 359 | 36, 42, 29 |

5,089 Hz was the top of the range, so the 6,060 Hz of the goal was not tried. On the way there, the p99 of tfb was
68 to 91 ms at 2,856 Hz, 133 to 142 ms at 4,039 Hz and 156 to 196 ms at 4,534 Hz. ZeroMQ failed at its next step,
2,267 Hz, with a p99 of 7 to 8 s.

On the same type of machine, one of three searches of `6121d5a` held only 4,039 Hz: it had a p99 of 1,222 ms at
4,534 Hz and lost frames at 5,089 Hz. In an earlier comparison with runs of 6 s, `baseline` (`5af6109`) held
1,603 Hz (1,272 to 1,799) and raw TCP at least 3,597 Hz.

The gain comes from [turns of several frames](../docs/internals/protocol.md), which need small frames and over
1 kHz. It does not apply at the real rate or to real piece sizes. Runs of 10 s can hide a slowly growing
backlog, and are too short to test the balance. On a slower machine that also ran other jobs, a commit before `bf7d5c0` held 3,600 Hz
and lost frames at 4,040 Hz.

Above its limit tfb degrades sharply. Open attempts accumulate, each costs CPU, and frames reach their
deadline. They are then dropped, and some outcomes are late: up to 4.3 s against the promised 2 s
(measured before `bf7d5c0`).

### Roofline

| Limit | Value | tfb |
|---|---|---|
| CPU per piece at 357 Hz: one wake-up of the source, one send, one receive (raw TCP) | 37 µs | 77 µs |
| Rate at which one packet per piece (raw TCP, 28 µs in an earlier comparison) fills 32 cores | 4,760 Hz | 5,089 Hz with one packet train per five pieces; its 22 µs would fill them at 6,100 Hz |
| Latency: a wait for the next status, then one batch period each for the assignment and the outcome | 20 to 30 ms | p50 26 ms, p99 31 ms |

About two thirds of the CPU time is in system calls, mostly loopback TCP and wake-ups with cold caches. At
357 Hz, a piece costs about 34 µs in its sender, 24 µs in the emulators, 15 µs in the replicas and 11 µs in
its receiver (process times of two runs of `7abe98a`). The batches and statuses account for about 23 µs of that sum.
Even without them the CPU target would be missed on this machine.

### Estimate for 6 Tb/s

**This has not been run, and no network card was measured.** It scales the
[loopback figures](../docs/internals/transfer.md) to 9 MB pieces at 357 Hz.

| Node | Load | Estimated CPU | Other needs |
|---|---|---|---|
| Sender | 3.2 GB/s | 1.1 to 1.2 cores | 26 Gb/s of its link |
| Receiver | One 2.16 GB frame in 3.9 s | 0.5 core-seconds per frame: 3 cores while it arrives | 173 ms per frame at 100 Gb/s |
| Replica | The messages of 4 KiB pieces, and more progress reports | About 0.4 core | |

A frame's latency would be about 220 ms: its wire time with headers and grants, and the control path.
Switch buffers, interrupt handling and NUMA placement are not part of this estimate.

### Scenarios

Each file three times in a row with `tfb-cluster run`, at commit `f90f8cf`, on another 32-core virtual machine. A build and
the fuzzers ran beside the first runs of `data_loss`, `overload` and `silent_faults`. No run had a violation or an avoidable drop.

| Scenario | Frames | Forced drops | p50, ms | p99.9, ms | Maximum, ms | Worst balance |
|---|---|---|---|---|---|---|
| `nominal` | 26,786 | 0 | 26; 26; 39 | 37; 31; 118 | 47; 40; 137 | 4.6% |
| `crashes` | 32,143 | 0 | 28; 28; 28 | 59; 62; 61 | 93; 96; 89 | 7.5% |
| `silent_faults` | 42,858 | 0 | 40; 28; 27 | 118; 76; 82 | 231; 221; 132 | 7.5% |
| `high_utilisation` | 53,572 | 0 | 27; 27; 30 | 38; 39; 380 | 51; 42; 433 | 5.2% |
| `overload` | 28,572 | 3,509; 3,507; 3,505 `no_credit` | 57; 28; 28 | 414; 394; 389 | 492; 473; 467 | Every receiver was full |
| `data_loss` | 38,572 | 1,379; 1,334; 1,333 `scheduler_unavailable` | 66; 28; 28 | 1,852; 1,852; 1,852 | 5,365; 5,242; 5,254 | 7.5% |
| `incast` | 26,786 | 0 | 28; 28; 49 | 213; 213; 243 | 236; 232; 262 | 4.8% |
| `real_size_sender` | 16,069 | 0 | 8.1; 8.7; 12 | 12; 13; 25 | 14; 14; 33 | Under 60 s |
| `real_size_receiver` | 30 | 0 | 122; 130; 168 | 141; 161; 211 | 141; 161; 211 | Under 60 s |
| `small` | 1,200 | 0 | 5.4; 5.7; 6.2 | 12; 10; 10 | 13; 13; 14 | Under 60 s |

The maximum of `data_loss` belongs to frames that were in flight when all replicas were killed for 5 s, which is the
[exception to P1](../docs/reference/guarantees.md).

Ten minutes of random faults (`nominal.toml --duration-s 600 --random-faults 11`, the same commit) had 135
faults and 20 elections. Of 214,286 frames, 1,862 were dropped, all forced: 1,626 without a
majority, and 236 for a piece that could not be sent. There was no violation, and the worst balance was 8.5%.
