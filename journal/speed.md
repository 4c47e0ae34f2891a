# CPU time and the highest rate at the full shape

**Problem.** At 240 x 1,400 and 357 Hz the baseline took 109 µs of CPU per piece, and its busiest
replica 0.73 core. At 2,500 Hz it dropped 86% of the frames. `perf` put two thirds of the time in system
calls, and no function of ours above 2% of it.

**Method.** A 32-core virtual machine that ran nothing else, a scratch build with the variants behind
environment variables, and **one run of 5 or 6 s per row**. Each table is from one machine; machines
differed by up to 40% (ZeroMQ: 96 and 137 µs per piece), so rows compare only within a table.
[docs/reference/performance.md](../docs/reference/performance.md) has the repeated measurement of the result.

## At 357 Hz, each change alone

Cores are process CPU times.

| Variant | Replicas (busiest) | Senders | Receivers | Emulators | p50 / p99.9, ms | Kept |
|---|---|---|---|---|---|---|
| Batch period 5 ms | 2.03 (0.73) | 4.67 | 1.22 | 1.90 | 17 / 25 | |
| Batch period 10 ms | 1.42 (0.53) | 3.27 | 1.18 | 1.94 | 25 / 34 | `94633c7` |
| 10 ms, all replicas on one time grid | 1.30 (0.48) | 3.13 | 1.01 | 1.91 | 26 / 39 | No |
| The same, and senders sleep until 1.5 ms after the grid | 1.10 (0.42) | 2.94 | 0.92 | 1.85 | 26 / 45 | No |
| 5 ms, senders under `SCHED_BATCH` | 1.91 (0.69) | 4.10 | 1.06 | 1.84 | 16 / 20 | `bd5267c` |
| 5 ms; replicas and receivers poll every 1 ms, log entries at least 2 ms apart | 1.82 (0.65) | 4.37 | 1.00 | 1.88 | 18 / 25 | In part |

- One batch with its status costs 84 µs: 2.0 cores for 24,000 fewer per second. The longer period is
  the one large gain. It costs 9 ms of latency, and a sender now waits 40 ms for a silent replica, not 30.
- The grid and the timer were upper bounds, not designs: they use the clock that all nodes share on one
  machine. A real phase lock would have saved at most 0.8 of 7.8 cores, for 11 ms more at p99.9, and was not built.
- Spacing log entries by 1.5 ms, alone, changed the replicas from 1.49 to 1.43 cores, which is noise.
- The replicas' poll period went from 250 to 750 µs with the batch period. Its own gain was not measured.

**A trap.** The third row's whole-machine figure was 69 µs per piece and the fourth's 98, while their
process times are 86 and 79 µs. The likely cause is that `/proc/stat` samples at the kernel's tick, with
which a fixed grid stays in phase. The third row would have looked like the best result.

## At high rates

The cluster does not slow down gradually. A trace of the leader showed open attempts rising from 100 to
over 1,000 in a few seconds. Each costs its receiver polls, reports and probes whether or not pieces
arrive, so a backlog takes the CPU that would clear it. Receivers then use 10 to 13 cores instead of 5 or 6.

| Change | Evidence | Commit |
|---|---|---|
| Probe 4 late senders, and all only after a sign of a broken path | At 2,500 Hz, `send` and `getsockopt` fell from 25% of the profile to about 14% (two machines). Still collapsed | `7a48884` |
| Repeat piece reports less often in a backlog | Map traversal and `fill_status` fell from 14% to 5% in the same two profiles. Still collapsed | `373ff09` |
| Poll period of a quarter of the frame's age | Not measured alone | `f21b257` |

With those three:

| Rate | Variant | Frames lost | Receivers, cores | p50 / maximum, ms |
|---|---|---|---|---|
| 1,800 Hz | | 4,088 of 9,000 | 11.0 | 1,447 / 2,363 |
| 1,800 Hz | Receivers under `SCHED_BATCH` (`74ba193`) | 0 | 6.3 | 219 / 388 |
| 2,250 Hz | The same | 5,078 of 11,250 | 10.0 | 1,620 / 2,541 |
| 2,250 Hz | The same, with at most 96 attempts after the latest saved one | 0 | 5.2 | 553 / 880, growing |

**Wrong guesses.** Probes were the largest item in the profile, but a symptom: without any probe (and without
backlog pacing), 2,500 Hz lost 9,341 of 12,500 frames. Page faults at a slot's first use were the next
suspect: prefaulting two slots lost 8,223 frames against 10,467, and collapsed all the same. Pinning each
sender to a core only delayed the collapse (5,536 lost).

That window was one early return in `Leader::assign_frames`. A constant is wrong, though: 96 attempts at
357 Hz allow 270 ms per frame, so a farm with real frames on 25 Gb/s links would lose frames for no reason.
[multi-frame-turns.md](multi-frame-turns.md) has the form that was kept, and the change that doubled the rate.

## A second round at 357 Hz

A sender spent 76 µs per batch in user space, spread over dozens of functions: every wake-up begins with
cold caches. So we tried to shrink the footprint. The rows are sums of process times per piece, from
alternating runs of 5 or 6 s on a machine that was also compiling.

| Change | With, µs | Without, µs | Kept |
|---|---|---|---|
| Heap on transparent huge pages (a glibc tunable) | 134 | 129 | No; also 4 MB more per process |
| Link-time optimisation | 119, 130 | 127, 126 | No |
| That and jemalloc | 126, 133 | 127, 126 | No |
| Receivers wait on one missing sender instead of polling (receivers only) | 17.7, 17.6 | 18.1, 17.6 | `4fcb36e`, removed |
| Senders wake by a phase-locked timer just after each batch | 131, 123, 128 | 116, 122, 121 | `2c01e63`, removed; p50 up to 10 ms worse |
| Followers send their batches when the leader does | 109, 130, 123 | 133, 119, 133 | `4c926a1` |

Only the last one survived a quiet machine (12 s runs; the host took CPU time from the third round):

| | Busiest replica, cores | Sum, µs per piece | p50, ms | p99.9, ms |
|---|---|---|---|---|
| Independent phases | 0.56, 0.58, 0.57 | 89, 89, 94 | 26, 27, 27 | 38, 33, 37 |
| Aligned | 0.49, 0.49, 0.53 | 85, 84, 98 | 26, 26, 26 | 40, 31, 90 |
| Aligned, with a period of 11 ms (not kept) | 0.46, 0.48, 0.48 | 80, 85, 90 | 29, 29, 29 | 40, 35, 41 |

Flat containers and fewer allocations in the sender came with the corked writes, and were not measured
alone. Together they took a sender from about 38 to 35 µs per piece, on different machines.

Half of ZeroMQ's CPU time is out of reach this way. The readout emulator's wake-up, one cold send and one
cold receive cost about 50 µs per piece before any scheduling.

## A third round: the replicas

`perf` on the replicas: 53% in `send`, over half of which wakes the peer, and 10% in `fdatasync`, at about
350 syncs a second. Followers woke the leader after every poll, because 1,400 heartbeats a second leave no
poll empty. The machine carried 255,000 packets a second: 149,000 with data, 11,000 delayed acknowledgements
and 1,000 keepalive probes. Nearly all others are immediate acknowledgements, one per piece.

Three rounds of 9 s runs in the order of the rows, on a quiet machine. The host took CPU time during
the first four rows of the second round. "Sum" is the process time of all roles.

| Variant | Busiest replica, cores | Sum, µs per piece | p99.9, ms | Kept |
|---|---|---|---|---|
| Before | 0.52, 0.55, 0.52 | 90, 102, 92 | 32, 49, 34 | |
| A: a follower forwards receiver reports only with a status or a receipt request | 0.47, 0.55, 0.48 | 87, 107, 87 | 37, 52, 34 | Yes |
| B: the commands of the first 5 ms of a round share one entry | 0.42, 0.50, 0.45 | 81, 100, 87 | 35, 65, 67 | Yes |
| A and B | 0.41, 0.46, 0.44 | 82, 95, 87 | 37, 35, 37 | |
| A, B, and a node poll period of 1.5 ms | 0.39, 0.43, 0.42 | 81, 87, 85 | 31, 33, 35 | Yes |
| A, B, and the readout emulators under `SCHED_BATCH` | 0.39, 0.41, 0.38 | 78, 81, 74 | 31, 36, 35 | Yes |
| A, B, and views and heartbeats through one replica | 0.37, 0.41, 0.35 | 79, 84, 76 | 36, 31, 31 | No: `3b4a26a`, removed |

- B adds no wait, since senders read the entry with the next round in any case. Spacing entries by 1.5 ms,
  above, was too little. B's risk is a commit that takes over 5 ms, which then costs a whole period;
  periods up to 5 ms therefore defer nothing. Slow disks were not timed.
- `SCHED_BATCH` took the emulators from 2.1-2.4 to 1.7-1.8 cores, and their lateness stayed at 1.7 to 1.8 ms
  (p99.9). **That gain is in the emulator, not in the nodes,** and the baselines do not have it.
- The last row is an upper bound that cannot survive the loss of a replica. A real design needs a failover
  on every receiver, for less than 0.09 core.

The p99.9 of a 9 s run is its third slowest frame, so the kept changes were compared again, in alternating
runs of 35 s. The host took much CPU time from the first "before" run.

| | Busiest replica, cores | Sum, µs per piece | p50, ms | p99.9, ms | p99 of 6 s at 4 kHz, ms |
|---|---|---|---|---|---|
| Before | 0.54, 0.50, 0.50 | 97, 84, 87 | 26 | 42, 41, 33 | 2,229 (failed), 113, 164 |
| After | 0.43, 0.38, 0.43 | 83, 76, 86 | 26 | 31, 31, 32 | 131, 99, 141 |

A replica's 8,000 batches and 8,000 statuses a second take an estimated 0.25 core by themselves, so the goal
of 0.25 needs fewer rounds, which costs latency.

Two changes to the data path, on top of these (10 s runs):

| Variant | Senders, cores | Receivers, cores | Kept |
|---|---|---|---|
| Neither | 3.11, 3.08, 3.00 | 1.09, 0.96, 0.93 | |
| Receivers poll every 1 ms instead of 0.4 ms | 2.86, 3.04, 2.92 | 0.97, 0.94, 0.90 | No: `eb76a9c`, removed. The emulators varied as much |
| `TCP_QUICKACK` off after each piece | 2.75, 2.94, 2.95 | 0.98, 1.01, 1.00 | No: `eaa25f5`, removed. The cost moves to the receivers |

**Wrong guesses.** The `getsockopt` of `detect_loss` is not among a sender's 50 largest symbols: a transfer
normally ends one period after its write. The readouts make one system call per piece, the sleep, and none
for outcomes, releases or records.

**`real_size_receiver.toml` had not become slower.** Alternating 8 s runs on one machine had a p50 of 200, 219 and
189 ms at `ec469ac`, and 193, 223 and 189 ms at `e0503d9`. The 127 ms once measured at `ec469ac` was not
reproduced with that commit.

**The trap again.** `cpu_us_per_piece` was 70, 84 and 98 in the three "after" runs, whose sums are 83, 76 and 86.
The kernel samples busy time every 4 ms, and the load is periodic. A few runs of that figure cannot show a
change of 10%.

## Not tried

- **Assigning ahead of the data** would remove one of a frame's three waits. An assignment carries the
  frame's size and an incomplete frame takes no slot, so it changes the protocol's rules.
- **io_uring for a round of batches.** System call entry is about 1% of the busy time; the cost is TCP and
  the wake-up, which io_uring also pays. It was [measured for pieces](large-pieces.md), with no gain.
- Fewer senders on the leader. The three replicas average about 0.05 core less than the busiest, which
  bounds the gain.
