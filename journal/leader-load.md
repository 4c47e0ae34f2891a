# The leader's own load

## The problem

A load 20% above a passing one lost most frames. Raft, the policy and all sockets share one thread. Near
its capacity the backlog grew, each step scanned that backlog, the steps outlasted the election timeout,
and each failover made the senders repeat every undecided piece. The drops named healthy nodes. At
0.3.0, scans took up to half of the thread: expiry 22%, the backup planner 14% in steps of 15 ms, and
the attempts 14%.

All figures here are from a 32-core machine with a load average of 100 to 400 from other work. They are
CPU times, mostly of single runs, and too high by an unknown factor.

## Roofline

At 11,245 Hz, 0.4 core leaves 36 us for a frame of 256 pieces. A socket write or read costs about 5 us, so
a frame can afford two or three messages, and a piece a few nanoseconds. Adding a size is below 1 ns.

## Scans

| Scan | Now |
|---|---|
| Expired frames | A set ordered by the first piece's time, in ranks of 4 ms, so that the 255 later reports seldom move a frame. At most 1,024 in a step |
| Failed attempts | A set ordered by due time. All are visited only after a closed connection, during a cut, or when no receiver reports |
| The least available time | A multiset |
| Frames that are too late, lack credit or wait for a sender that is down | `ScanPacer`: a scan of n items is repeated after 4n us, so it takes at most a twentieth of the thread |
| Backup trigger | Two passes in slices of 512 frames. A small cluster fits into one slice, and behaves as before |
| A backup's holder | The best of 128 candidates, taken with a prime stride so that they are on many hosts |
| Input | 32 events at a time, up to 256 or for two poll periods |

Rejected, without building them:

- A backup trigger that is driven by events, and first looks at a frame when it is 2 s old. An exposure would
  start up to 2 s late, and a farm with processing times above 2 s would watch most of its frames anyway.
- Stopping admission at the first frame that still waits for credit. Ids and completion times do not have to
  ascend together, so a later frame could expire with another reason.
- Sending heartbeats from inside a long poll. The leader's clock would then count the poll as its peers' silence.

A takeover without frames takes 0.3 ms with 256 receivers and 1.6 ms with 5,000. Replaying a full `SaveHistory` adds 5
to 6 ms, so its bound of 262,144 saves stays fixed: it is the takeover's time limit. Above 4.4 kHz the history is
shorter than the balance window, which then extrapolates as at the start of a run.

## Pieces

`FrameTracker::record_pieces`, 256 senders, statuses of 112 pieces, `-O2`, three runs each:

| Version | No backlog | 15,000 frames |
|---|---|---|
| A tree walk, and a `vector<bool>` for each frame | 15.8 to 15.9 ns | 16.7 to 17.1 ns |
| A direct-mapped index, and words of bits | 11.3 to 11.7 ns | 12.1 to 12.2 ns |
| The first version again, on a quieter machine | 7.5 to 11.2 ns | 8.2 to 11.4 ns |
| The index, and one lookup of the senders for each status, alternately with that | 4.4 to 6.2 ns | 5.1 to 7.6 ns |

That is 0.02 core for 2.9 million pieces a second. My guess that the tree dominated was wrong: the frames of one round stay in the cache. Blocks of 64 frames with
one array per field would allow true vector additions, but a stray id would cost a whole block, and
every reader of a frame would need a proxy. The remaining gain is about 0.01 core.

## Admission

| Option | Result |
|---|---|
| Leave it to the window of open attempts | It sees the leader's queue as any other, and allows 425 ms of it. Senders count as late after 60 ms and as down after 180, so the farm seems to fail first. This was 0.3.0 |
| Assign only when no input waits | Not built. Most of a frame's cost comes after its assignment, at its save and release, so this admits a multiple of the capacity in bursts |
| Drop ids before they are published | Not built. It is the only way to save the cost of the reports, but a run can end before those ids, and ids can be sparse |
| Limit the rate by the thread's utilisation | Chosen |

One sample of 50 ms can contain a
takeover or a stall, so it at most halves or doubles the limit. The limit only holds frames; they are dropped
after 0.85 s, so a backlog that drains costs none. It never falls below 1 kHz: there, a saturated thread has
another cause, and fewer frames would not help.

The drops are `scheduler_unavailable`, which a readout sees, with the attribution `scheduler_load`, by
which `diagnose` tells them from a lost majority. `no_bandwidth` would have hidden the scheduler from readouts.

Utilisation alone misleads, because much of it is elastic. With few senders a round takes 1 ms, and rounds cost the
leader 0.2 to 0.28 core at any rate. In `tfb-headroom --senders 4 --receivers 100 --slots 16 --cpu-factor 8`, 1,500 Hz
already took 0.87 of the thread. So above 60% the leader first lengthens the rounds.

## What counts as busy

My first version took all wall time outside `epoll`. On an oversubscribed machine, the leader then had 0.3 core, waited for
another 0.5, and limited the rate although more work would have got it more CPU. The second counted the waits only while
input or output queued up, which did not help: output nearly always does. Frames saved in 4 s by 2 x 300 nodes with 3 slots,
all on four CPUs that other work shared, alternately:

| Offered | No limit | The second version |
|---|---|---|
| 20,000 | 17,003 and 15,907 | 8,926 and 13,628 |
| 48,000 | 14,506 and 24,181 | 13,458 and 12,199 |

CPU time alone would never reach 90% beside a little other work. So waits count up to half of the CPU time, and a leader
with under 0.6 core sets no limit. Its drops are then `no_credit` or `no_bandwidth`.

## The capacity in `tfb config check`

The leader's thread with frame groups, in single runs of 5 s at a load average of 110 to 140:

| Senders x receivers, slots | Offered | Saved | Cores | Waits for a CPU |
|---|---|---|---|---|
| 2 x 300, 3 | 4 kHz | 3.4 kHz | 0.43 | 0.33 |
| 2 x 300, 3 | 8 kHz | 3.5 kHz | 0.42 | 0.37 |
| 2 x 64, 64 | 10 kHz | All | 0.29 | 0.20 |
| 2 x 64, 64 | 25 kHz | 8.6 kHz, and some outcomes after 2 s | 0.45 | 0.23 |
| 48 x 64, 64 | 5 kHz | All | 0.34 | 0.30 |

The second and the last run had a second term. No run had a whole core for the leader, so none shows its capacity. The
costs of a frame and a group are these figures divided by about 1.5, which the tracker's benchmark showed between a busy
and a quieter machine. The other costs are guesses from the cost of a message. They need a fit on an idle machine.

`election_storm` (16 x 1,400 at 20 kHz, 6 slots), in two runs at a load average of 50 to 100, gave the leader 0.87 and 0.89 core.
It saved 6.9 and 5.7 kHz, with no election but that of the kill. In the second run the latest save took 1.6 s, and 18% of the
drops were `no_bandwidth` instead of naming the scheduler. Half of the leader's time was in the kernel.

My first model had one cost of 55 us for a group, and predicted 25 kHz. It missed that a group of three frames has up to
six exchanges with its receiver: releases that are far apart are reported singly, and a receiver that was idle for 240 ms is probed
first. So the model counts exchanges, and predicts 11 kHz. That is still 1.6 to 2 times the result on the busy machine.
A lower rate also causes more probes, so the limit can settle below a rate that the leader would hold.

Most of those wrong drops followed the failover, and called healthy nodes unreachable. A successor now starts as saturated, and a
saturated leader names itself unless nothing is saved. One run with that change had other work beside it, so the leader got 0.65
core and waited for 0.32. The drops of the 4 s after the failover named the scheduler, but the run saved 5.1 kHz, had two
elections without a fault and 216 violations of the outcome promise, and 11% of its drops named other nodes.

## The first profiles on an idle machine

Single runs of 8 or 9 s on 32 cores, with the [view filter](view-filter.md). The thread's figures are from 1 s before the leader kill.

| Scenario | Saved | Leader's thread: CPU, waits | Kernel | Allocation | `record_pieces` | Decoding | Trees |
|---|---|---|---|---|---|---|---|
| `fast` | 54% | 0.77, 0.16 | 33% | 21% | 16% | 9% | 5% |
| `fast_links` | 84% | 0.85, 0.06 | 30% | 17% | 8% | 7% | 10% |
| `backlog_scans` | 32% | 0.56, 0.01 | 22% | 11% | 1% | 3% | 17% |

In `fast`, most of the leader's time went to the statuses, which a dropped frame costs too. So the limit shed half of the frames to free little
time; the waits for a CPU only moved the threshold. The readouts' jitter broke a status into ranges of about one piece, each with an allocation.

- **Rounds of up to twice `batch_period`.** They halve the 25,600 statuses and batches a second. The timeouts already allow that period for long round trips.
  With few senders the rounds are cheap, and a group that outlasts its first milestone costs a report, so the limit is 168 µs per sender.
- **`malloc` thresholds of 1 and 2 MiB.** With 128 KiB, the three replicas had 27,000 page faults a second.
- **A cache of freed blocks** in front of `malloc`, for the replica's thread. Pools for single containers would have changed the types of the replicated state.

`backlog_scans` is not limited by the leader. Its two senders took 0.75 core each at 3.1 kHz, with 28 TCP segments for a piece. A tenth of the farm at a
tenth of the rate saved every frame, with 180 µs of a sender's time for a piece. So 11 kHz would need two cores in each sender's thread.

With the view filter, the model of `tfb config check` gave the leader 1.36 core in `election_storm` and 0.95 in `leader_saturation`, against the
measured 0.89 (at about 19 kHz) and 0.69. An exchange of 17 µs instead of 30 fits both: 0.94 and 0.67.

## The rules in release 0.4.0

The leader measures its thread's CPU time, and adds its waits for a CPU up to half of that. Above 60% at over 1 kHz, it
lengthens the batch period, up to `batch_period_ms`, or twice that from 120 senders. Above 90%, it limits the rate of assignments to keep that share, but not below 1 kHz. Held frames wait for up to
0.85 s, and 0.2 s once the overload has cost frames. The oldest are then dropped in ranges, as
`scheduler_unavailable` with the attribution `scheduler_load`. A new leader inherits the limit.

One step reads input for 1.5 to 3 ms, assigns at most 512 frames and expires at most 1,024, so Raft's
heartbeats go on. Frames and attempts are ordered by deadline. The scans that remain are sliced, or
repeated less often the longer they are.

## The costs that config check assumed in release 0.4.0

[leader-frame-cost.md](leader-frame-cost.md#the-costs-that-config-check-assumes) has the present ones.
The estimated capacity is the rate at which these costs take 90% of a core. They are rough figures from a shared AMD EPYC virtual machine.
The cost of a frame also grows with the frames that its receiver holds.

| Work | Cost |
|---|---|
| A frame | 16 µs, and 15 ns for each piece |
| A frame group, which is at most half of a receiver's slots | 17 µs for each of its assignment, its save, its release reports and a probe of an idle receiver |
| A batch period | 300 µs, and 8 µs for each sender |
| A receiver's heartbeat, once a second | 15 µs |

## After those changes

[scale.md](#runs-on-one-machine-before-the-fix-of-the-elections) has the runs. The longer rounds, the block cache and the wider piece ranges were measured only
together: `fast` went from 54% to no drop, and allocation from 21 to 7% of the leader's samples. `election_storm` is affected by the cache alone, and by the
other work of that hour: its leader went from 0.89 core to 0.77 and 0.79, and its p50 from 212 to 38 ms. Two later runs had 0.78 and 0.84.

The leader of `fast` then takes 0.64 core with one follower, and the kernel 35% of that. Rounds of 20 ms are 6,400 writes and as many reads a second, so the
sockets' floor is about 0.1 core at 5 to 10 µs each. `record_pieces` has 18%, which is 40 ns for a piece, or eight times its benchmark: each frame is a tree node and
a separate bit vector. Columns of frames are the next step towards 0.4 core.

| Tried | Result |
|---|---|
| `FrameMap` for the replicated frames, and one update of a receiver's turn for each report | Trees fell from 9.5 to 4.7% in `fast`. The leader took 0.62 and 0.59 core instead of 0.64 and 0.68, and in `election_storm` 0.72 and 0.76 instead of 0.77 and 0.79. It is not merged: it changes the state's container, and has had only the scheduler's unit tests |
| No load limit at all | No difference on a quiet host, where the limit is not reached. No such run met a busy host |

Open:

- **A busy host.** In the failed run of `fast`, the thread had 0.73 core and waited for 0.15, so it was at the limit's threshold. Most of its time does not depend on
  the admitted rate, so the limit sheds many frames for little time. A signal of the leader's own backlog might replace the waits.
- An overload of five times the capacity was not run: a scenario's rate is at most 100 kHz.

## Elections on a busy host

`fast_links` had 26, 35 and 13 elections without a fault in three runs. I suspected the killed replica's restart, and then `find_failed_attempts`. Both
guesses were wrong: that scan had 1 to 2% of the replicas' samples. A log of each long iteration, with the CPU time and the wall time of its phases, showed
that a deposed leader had mostly stopped leading a few ms *before* its successor began. So it had stepped down, which a trace confirmed for the second version below.

1. Followers forward two thirds of the statuses, at 6 bytes a piece. The leader read 64 KiB from each follower in an iteration, but as much from each of
   32 nodes. With iterations of 20 ms that is 3 MB/s, and a follower has 2.9 MB/s with 128 senders.
2. Raft's messages waited in the same queue. Above a round trip of 120 ms, the leader took its own backlog for a slow link. The senders behind the followers seemed
   silent, and their pieces missing.
3. Each new term or replica makes a sender repeat its undecided pieces, at four times the rate of new ones. So the next leader had the same backlog at once.

These are single runs of 18 s (the first of 24 s) with a leader kill. Compilers shared the machine, and the cluster got 7 to 10 cores, so every run dropped over 75%. The last row also had prefetches in `FrameTracker`.

| Version | Host wait, s | Elections without a fault | `missing_piece` drops | Latest outcome, ms |
|---|---|---|---|---|
| Before | 224 | 17 | 68,960 | 2,149 |
| 32 reads from a follower, and heartbeats between the messages of a long iteration | 64 | 4 | 0 | 2,062 |
| Also `ActiveClock` limits an iteration, not each input; two runs | 1; 210 | 0; 0 | 0; 15,144 | 1,732; 3,519 |

Three of the four elections in the second row were step-downs again: an iteration of up to 338 ms counted in full, because Raft's messages were spread over it. The heartbeats that
I had rejected above advance no timer, so they do not count unread messages as silence. They need no thread, and a leader that is stuck in one message still falls silent.

The final version, with the pool below, had no election without a fault either, in a run with 449 s of host wait. But its cluster got 5 cores, the senders took 2.7 of them,
and it saved 17 of 202,407 frames. So the change keeps the term, and does not make starved senders degrade in proportion.
In three alternating runs of 24 x 32 at 11,245 Hz on that busy host, it saved 36, 51 and 55%, against 44, 47 and 54% before; neither version had such an election.

The first run also had 131 retention violations. All were drops of a frame whose receiver had failed, in an overload. No piece was released early, and each saved
frame was reconstructed. The earlier 349 were not kept.

## The tracker's memory

On separate machines, `record_pieces` took 37% of a saturated leader, or 100 ns a piece. On one machine, the repeats made it a quarter of the replicas' samples, and three quarters of that were two loads: the frame and its bits. My earlier benchmark had a fresh heap, on
which they are adjacent. This one has a shuffled heap, 256 senders and a backlog of 9,000 frames, and evicts 128 KiB of the cache between statuses. The variants of
a series shared one CPU, three times each; ns per piece:

| Variant | New pieces | With four times as many repeats |
|---|---|---|
| Before; two series | 45 to 48; 41 to 47 | 230 to 299; 130 to 177 |
| Two prefetch passes over a status; first series | 51 to 53 | 82 to 112 |
| Prefetches 16 and 32 pieces ahead; two series | 31 to 32; 26 to 31 | 45 to 51; 31 to 32 |
| **A pool for the frames and their bits**; second series | 23 to 25 | 17 |
| The pool and the prefetches; second series | 23 to 26 | 16 to 17 |

The pool keeps its peak size until the next run or term. Not built: an acknowledgement of statuses, with which a sender that changes its replica would repeat only those in flight.

An allocator of our own, which places frames in the order of their creation, was no faster than the library's pool: 27 to 28 and 21 to 24 ns, against 27 to 29 and 20 to 23
for the pool, and 39 to 43 and 96 to 123 before. It is the commit "Allocate the tracker's frames in the order of their creation".

## Runs on one machine before the fix of the elections

Each row is one `tfb-cluster run` on a virtual machine with 32 AMD EPYC cores. The first shape has the size and rate of `scenarios/fast.toml`. The leader is killed in each run but the last two, and
all but the runs of 11 s have further faults. *Host wait* is the share of the time in which the virtual CPUs waited for their host.

| Senders x receivers, rate | Load | Host wait | Saved | Elections without a fault | Latency p50 / maximum | Busiest replica |
|---|---|---|---|---|---|---|
| 256 x 256, 11,245 Hz | 96 s | 0.1% | All 1,079,501 | 0 | 73 / 292 ms | 0.69 core |
| The same, two runs | 11 s | Up to 0.4% | All | 0 | 77 / 334 ms; 78 / 168 ms | 0.63; 0.62 |
| The same, **failed** | 70 s | 3.1% | 87% | 0 | 206 / 1,819 ms | 0.73 |
| 128 x 128 on links of 32 Mbit/s, 11,245 Hz | 11 s | 0.4% | All | 0 | 294 / 404 ms | 0.68 |
| The same, **failed** | 70 s | 2.5% | 70% | 26 | 623 / 1,929 ms | 0.67 |
| The same, **failed** | 70 s | 5.9% | 51% | 35 | 916 / 1,923 ms | 0.73 |
| The same with only the leader kill, **failed** | 33 s | 2.9% | 59% | 13 | 927 / 1,980 ms | 0.73 |
| 16 x 1,400 with 6 slots, 20 kHz, two runs | 15 s | Up to 0.2% | All 300,000 | 0 | 70 / 298 ms; 199 / 572 ms | 0.82; 0.83 |
| 16 x 5,000 with 6 slots, 11 kHz, two runs | 32 s | Up to 0.2% | All 351,997 | 0 | 31 / 315 ms; 31 / 323 ms | 0.78; 0.76 |
| 16 x 1,400, overloaded with 28 kHz | 6 s | 0.1% | 23.0 kHz | 0 | 322 / 932 ms | 1.01 |
| The same with 52 kHz | 6 s | 0.1% | 23.0 kHz | 0 | 227 / 941 ms | 1.07 |

Both overloads dropped frames only as `scheduler_unavailable`, and saved 20 kHz in their last second. After a million frames, under load, `tfb status` took
0.02 s, `tfb run report` 0.14 s and `tfb diagnose` 0.09 s.
