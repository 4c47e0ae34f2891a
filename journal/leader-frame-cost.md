# The leader's cost per frame

**Problem.** `leader_links` has 24 senders, 600 receivers of 64 slots on limited links, and 45 kHz. It saved 54 to 60% of its frames. The leader's thread took
about 30 µs a frame and each follower 12. The kernel had under a tenth of the leader's samples; most were cache misses in trees with a node for each frame.

**Limit.** A frame has about 1.2 KB in the leader: two records, an attempt, a tracked frame and a slot report. With 30,000 frames in flight, none of that stays
in a core's cache between two visits. About 70 cache lines at 20 ns in sequence, and seven reports for a group of 25 at 5 µs, make about 3 µs. No drop needs
20 µs in the steady state, and about 15 to drain a failover's backlog. **That is not reached on every host:** the leader now takes 15 to 17 µs on one machine, and 20 on another.

## Changes

Single runs of 12 s with the leader kill and the pause, on a 32-core Xeon whose idle CPUs ran compilers. The leader had 0.73 to 0.80 core in each, because the
former load limit counted its waits for a CPU. `record_pieces`, whose code and input were the same in all, had between 181 and 331 samples, so that is the noise.

| Version | Saved of 539,763 | What left the profile, of about 3,000 samples |
|---|---|---|
| Before; two runs | 293,272; 313,584 | |
| `FrameMap` for the state's frames, the assigner's queues and the attempts; the attempts' checks in lists of 1 ms | 366,455 | Searches, erasures and walks of trees: about 400 |
| A range command is applied without a list of commands; one update of a receiver for each report; no scan of the reports for fetches unless one is open | 426,807 | About 100 |
| One update of a receiver's turn for each group; repeated slots become no commands; available times in whole ms; the block cache up to 17 KiB; two runs | 319,386; 379,898 | About 70, which is within the noise |

On a quiet 32-core AMD EPYC, alternately, with all of these and the [new limiter](load-limiter.md) and [tracker](status-merging.md):

| `leader_links` | Without prefetches | With prefetches of a group's records and attempts |
|---|---|---|
| 7 s without faults, saved | 78, 87, 84% | 100, 87, 100% |
| The whole scenario, saved | 77% | 82, 96% |
| 7 s at 67 kHz; at 90 kHz | 41 kHz | 40 kHz |
| Thread of the leader; of a follower, cores | 0.83 to 0.92; 0.51 to 0.62 | 0.91 to 0.95; 0.58 to 0.60 |

The first run without prefetches waited 142 s for its host, and the others 9 to 39 s. Skipping the search of an attempt's senders while none was silent
removes a function with 1% of the samples; it was not timed by itself.

The final version on the Xeon, with other work beside it:

| `leader_links` | Saved | Leader; a follower, cores |
|---|---|---|
| 12 s with both faults | All; the maximum latency was 258 ms | 0.68; 0.36 |
| The whole scenario, two runs | 95%; all, but the checker was stopped before its verdict | 0.76; 0.41, and 0.68; 0.37 |
| 7 s at 90 kHz, with links and workers of twice the speed | 71%, or 64 kHz | 0.93; 0.47 |

The stored format, the order of the frames and the checksums are unchanged: a `FrameMap` has the encoding of a `std::map`.

**Cost.** A `FrameMap` allocates 16 records together, so an unreleased frame without neighbours takes about 3.5 KB in each copy of the state instead of 0.2.
The block cache can hold 16 MB instead of 8.

## What did not help

- **Huge pages** for the heap (`glibc.malloc.hugetlb=1`): 323,122 saved against 319,386.
- **A new paged container.** It was written and tested before I found that `FrameMap` is one. It was not committed.
- **`tfb-headroom`** at this shape. The simulator's own histories take most of its time and evict the replicas' caches; 5 s took 40.
- **A smaller farm on four CPUs.** At 10 kHz the rounds dominate the leader (45 µs a frame), and at 20 kHz the receivers starve.
- I expected the second application of each command to be the main cost. All transitions together have under a tenth of the samples.

## What stands in the way

The profile is flat: after the tracker, no function has 3%.

| Work | Share of the leader | Next step |
|---|---|---|
| Slot reports: decoding, a copy of the sender list for each slot, the stored copy, `record_progress` | 24% | One slot report and one attempt record for a group. It changes the protocol and `AttemptMonitor` |
| The tracker, before its change | 15% | [Columns of frames](status-merging.md) |
| The kernel | 9 to 14% | An I/O thread gained 1.15 times here, and cost other shapes more |
| Transitions, twice | 9% | One transition for a range |

A trace of one receiver shows two or three progress reports for a group, one of its completion, and two or three of releases, each with all its slots. The frames of a group
end together, but each is forecast as if it came in order, so the first one's forecast causes a report every 20 ms. A forecast for the group would halve those
reports, and delay the detection of a silent receiver.

On the EPYC, the followers are a limit at 90 kHz too, with 13 µs a frame. Its data nodes and emulators take 18 cores at 45 kHz, so one such machine cannot offer twice that.

## Held frames

Eight receivers that each hold 2,800 frames saved all 54,000 at 900 Hz, without an election, in one run, and all 30,600 in a shorter one. The leader took 0.25 core, against 0.32 with 60 held
frames. With `buffer_bytes` it took 0.34, because each update of a receiver lists its free extents again. Each receiver took 0.33 core for 112 frames a second:
it copies, merges and journals its whole view for every change. `tfb config check` has no model of that.

## The costs that config check assumes

The estimated capacity is the rate at which these costs take 90% of a core, with all slots in use. The former model lacked the progress reports and the held frames.

| Work | Cost |
|---|---|
| A frame | 11 µs, and 20 ns for each piece |
| A frame group, which is at most half of a receiver's slots | 22 µs for each of its assignment, its save, its release reports, a probe of an idle receiver, and its progress reports |
| A progress report, once for each first milestone in the group's wire time | 14 ns for each frame and sender |
| A frame that the receiver holds | 2 ns at each release; with `buffer_bytes`, 7 ns at each assignment, release and report |
| A batch period | 300 µs, and 8 µs for each sender |
| A receiver's heartbeat, once a second | 15 µs |

They are fitted to these runs of 7 s on the EPYC, so no run tests them independently. The 2 ns are arithmetic. A slower or busy host carries less.

| Shape | Measured | Former model | This model |
|---|---|---|---|
| `leader_links` | 39 to 45 kHz | 41.7 kHz | 38.4 kHz |
| `backlog_scans` | 7.9 kHz | 19.1 kHz | 7.8 kHz |
| `election_storm` | All of 20 kHz, with 0.87 core | 19.1 kHz | 15.4 kHz |
| `fast_links` | All of 11.2 kHz, with 0.71 core | 36.0 kHz | 15.5 kHz |
| `fast` | All of 11.2 kHz, with 0.54 core | 26.3 kHz | 28.7 kHz |
