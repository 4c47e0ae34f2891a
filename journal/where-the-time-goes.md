# Where the time goes

The tables come from [`tfb_profile`](../docs/development/benchmarks.md#profiles). Latency runs from a frame's first piece to its outcome at the readouts.
The load has a fixed rate, so a run's duration says nothing: the figures to compare with a limit are a frame's latency and the work per piece.

## `production` on one machine

`180ce726`, 240 x 1,400 at 357 Hz for 90 s, on 32 virtual cores (Xeon, model 207). Compilers at idle priority filled every idle core and shared the disk.
There was no steal. All 32,143 frames were saved, and every check passed. System calls, packets and waits come from a second run, without faults.

| Phase, ms | p50 | p90 | p99 | Last | Limit | How the limit is counted |
|---|---|---|---|---|---|---|
| First piece to first assignment | 16 | 23 | 29 | 71 | 5 | The readouts' jitter, one status and one commit |
| Revoked attempts | 0 | 0 | 0 | 216 | 0, or 186 | A receiver fails at the last byte |
| Last assignment to save | 197 | 217 | 352 | 540 | 187 | 986 KB and headers at 45 Mbit/s, and one commit |
| Save to outcome | 12 | 23 | 163 | 329 | 1 | One message |
| Whole frame | 224 | 256 | 491 | 665 | 193, or 380 | The sum |
| The same without faults | 223 | 243 | 261 | 302 | 193 | A frame's size varies by 5%, which makes the limit 215 at p99 |

| | Sender | Receiver | Replica | Readout emulator |
|---|---|---|---|---|
| Cores, all processes together | 4.2 | 2.0 | 0.6 | 1.0 |
| Share of a process's time: computing | 0.7% | 0.05% | 10% | 0.2% |
| In the kernel, with link emulation | 1.1% | 0.09% | 11% | 0.2% |
| Waiting for a CPU | 1.7% | 0.1% | 6% | 1.9% |
| Waiting for the disk | 0 | 0 | 2%, in a second thread | 0 |
| Asleep | 96.5% | 99.8% | 73% | 97.7% |
| Of that, until a timer / a packet | 69% / 31% | 72% / 14% | 60% / 40% | 100% / 0 |
| Per piece: CPU time, us | 49 | 23 | 7 | 11 |
| Wake-ups | 0.55 | 0.27 | 0.06 | 1.03 |
| System calls | 4.1 | 5.7 | 0.7 | 1.1 |
| Segments sent | 3.6 | 1.9 | 0.4 | 0 |

A piece needs one `sendmsg`, one `recvmsg`, 3.4 segments and at most one acknowledgement. Beyond that, a sender calls `ioctl` 1.6 and `getsockopt` 0.5 times.
A receiver calls `recvmsg` 2.1, `setsockopt` 1.8 and `getsockopt` 1.0 times, and sends 1.8 acknowledgements. Timers cause 70% of their wake-ups.
TCP sent 1,000 to 3,000 tail loss probes per second, and 27,000 in the first seconds; duplicate acknowledgements showed that all were needless.

**Why the last frames were last.**

- Every frame above 453 ms was due between 13 and 18 s, and had no revocation. One replica was down or catching up then, and the outcome followed the save by
  up to 329 ms, so commits were slow. We suspect the disk that the compilers shared, but did not trace that interval.
- The next were faults: 453 ms when the leader and a receiver died together, 412 ms after a silent receiver and 405 ms after a killed one. Those are within 20% of the limit.

**What follows.** The nodes mostly sleep, and the median is 1.16 times the limit. So the gains are in the work per piece, and in the tail.
Senders and receivers took 6.2 cores here, against 12 to 13 in the runs of release 0.4.0 on another machine that had idle cores. Compare CPU time only between alternating runs.

## Questions for separate machines

1. Which phase makes the slowest 1% of the frames at 240 x 1,400, and what does a stalled attempt wait for: a stalled host, a slow path,
   or a lost packet? One machine has neither hosts that stall separately nor paths. 33 machines are the fewest that carried this shape before.
2. How many pieces per second can these machines move at 600 x 3,000 with raw TCP, and what keeps tfb below that? The shape's 1.8 million
   connections do not fit one machine.

## The machines

Virtual, with 4 cores each (AMD EPYC) and synchronized clocks. Every packet passes one single-threaded tunnel process on each of its two hosts. There were no idle loops.
Beside `tfb_profile`, every host sent a timestamped datagram to every other host each 100 ms, which shows a path's delay and loss without TCP.
`static_baseline`, with one `send` per piece and no scheduler, gives the limit.

## 240 x 1,400 on separate machines, before the speed work

`scenarios/ordinary_faults.toml` on 3 replica hosts, 16 sender hosts and 14 receiver hosts. One run each, one after the other. Neither dropped a frame.
`180ce726` had 12 balance violations, and 0.4.0 passed. They differ by one host's bad seven seconds, so this is no comparison of the two.

| Phase, ms: p50 / p90 / p99 / last | `180ce726` | 0.4.0 | Limit at p50 / p99 |
|---|---|---|---|
| First piece to first assignment | 18 / 29 / 56 / 245 | 19 / 35 / 61 / 246 | 7 / 20: the jitter, and four messages |
| Revoked attempts | 0 / 0 / 0 / 1,306 | 0 / 0 / 0 / 281 | 0 |
| Last assignment to save | 27 / 45 / 93 / 599 | 30 / 53 / 104 / 577 | 12 / 38: raw TCP, and four messages |
| Save to outcome | 15 / 23 / 40 / 92 | 15 / 24 / 33 / 103 | 3 / 15: three messages |
| Whole frame | 62 / 94 / 287 / 1,406 | 66 / 106 / 174 / 623 | 22 / 73 |

A message took 1 ms at the median and 13 to 15 at p99. Raw TCP built a frame in 8 ms at the median, 34 at p99 and 76 at most.
The limit of the maximum is about 350 ms, because the scenario keeps a sender down for 320.

| `180ce726` | Sender | Receiver | Replica | Readout emulator |
|---|---|---|---|---|
| Computing | 0.9% | 0.04% | 14% | 0.5% |
| In the kernel | 0.8% | 0.08% | 15% | 0.6% |
| Waiting for a CPU | 2.0% | 0.2% | 8% | 2.8% |
| Asleep | 96.3% | 99.7% | 63% | 96.1% |
| Per piece: CPU time, us | 47 | 19 | 10 | 32 |
| Wake-ups | 0.29 | 0.15 | 0.07 | 1.01 |
| Busy cores of a host, with 0.25 to 0.3 for the tunnel | 0.8 to 1.1 | 0.5 to 1.0 | 1.1 to 1.4 | |
| Stolen cores of a host: median, worst | 0.24, 1.0 | 0.12, 1.4 | 0.18, 0.3 | |
| Context switches per second and host | 26,000 to 37,000 | 13,000 to 28,000 | 45,000 to 54,000 | |

**A stalled attempt waits in a queue.** Of 1.09 million datagrams, 7 were lost, and no host's timer was more than 207 ms late. But one receiver host lost two of its
four cores to steal for 7 s, and the delay of its paths grew to 2.6 s, unequally between its peers. It had 232 of the 334 revocations, and every frame above 640 ms.
Its reports still arrived, so its attempts were revoked only after 570 to 750 ms. And tfb fed that queue:

- The leader assigned 40 frames per second to the host for 4 s in which every one was revoked, because each of its 100 receivers had to fail by itself.
- 22 retries went to the host of the failed attempt. The slowest frame was assigned to it four times.
- Retransmissions, probes and dials raised the host's segments from 22,000 to between 45,000 and 85,000 per second.

Without such an episode, the last frames were those of the sender's restart, at 606 to 634 ms. The sender registered 70 to 140 ms after its start, and its waiting frames were
saved 50 to 190 ms later.

Earlier runs waited 135 ms for the assignment, and we had blamed the clocks. These machines' clocks differed by at most 10 ms before we synchronized them,
so this run neither confirms nor refutes that.

## 600 x 3,000 on separate machines, before the speed work

`scenarios/wide.toml` with `180ce726`, on 3 replica hosts and 48 hosts with both senders and receivers. It saved 62% of the frames, at a median of 887 ms, with 15 elections instead of one.
Its connections were not complete 45 s after the launch.

| | tfb | Raw TCP |
|---|---|---|
| Pieces per second | 370,000 | 600,000, all that were offered; p50 17 ms, p99 300, maximum 1,800 |
| Packets per piece | 2.8 | 2 at most: the piece and its acknowledgement |
| Busy cores of a host | 1.9 | 1.5 |
| Of those, the tunnel | 0.5 | 0.6 |
| System calls of a host per piece that it sends, the tunnel's included | About 35 | |
| One-way delay: p50 / p90 / p99 | 3 / 32 / 220 ms | |

- **Packets.** The tunnels are near their limit at this rate, and on the five hosts with most steal their queues reached seconds. Every frame needs every sender host.
- **Polling.** The largest part of a sender's profile was the `ioctl` and `getsockopt` calls that read each unacknowledged connection's backlog. Their number grows with the round trip.
- **The replicas' hosts** each moved 20,000 to 35,000 packets per second each way. A replica used only half a core, so we attribute the elections to heartbeats that queued in the tunnels.

**Wrong measurement:** raw TCP first built only 77% of the frames. That try allowed 30 s for its connections, and the valid one 60. A try at 2 kHz had the same defect,
so we know only that the limit is at least 1 kHz; the tunnels' load puts it below 1.6.

## Separate machines, after the speed work

Question: are the p99 and the maximum at 240 x 1,400 half of 0.4.0's, and does 600 x 3,000 hold? **Both were missed.**

`e09b1904` ("new") alternated with 0.4.0. We started 58 machines, and left out the seven with most steal under a raw TCP load. Steal then moved: after the first runs, two sender
hosts lost 2.7 of their 4 cores, and neither release could start the wide shape. We left those two out from run 4 on. Others took their place, so **steal differs more between the runs than the releases do.**

### 240 x 1,400

No run dropped or lost a frame.

| Run | Release | Most stolen cores | p50 / p90 / p99 / last, ms | Revocations | Retries on the same host | Balance violations | Why the last were last |
|---|---|---|---|---|---|---|---|
| 1 | 0.4.0 | 1.2, a sender host | 65 / 110 / 316 / 1,084 | 341 | 6 | 13 | A receiver host's queue, for 9 s |
| 2 | New | 2.7 and 2.6, sender hosts | 197 / 324 / 511 / 751 | 190 | 0 | 10 | Retries, and slow sender hosts |
| 3 | 0.4.0 | 2.8 and 2.7, the same | 208 / 397 / 880 / 1,126 | 78 | 4 | 0 | The backlog of the sender's restart, on a slow sender host |
| 4 | New | 1.8, a replica's host | 153 / 259 / 956 / 1,421 | 136 | 0 | 0 | A sender host's paths took up to 0.5 s, for 3 s |
| 5 | 0.4.0 | 2.2, a sender host | 102 / 148 / 212 / 564 | 112 | 1 | 0 | The sender's restart |
| 6 | New | 2.4, a replica's host; 2.1, a sender host | 175 / 279 / 507 / 967 | 98 | 0 | 0 | Retries during the leader's pause |

The medians of the three runs are 511 against 316 ms for the p99, and 967 against 1,084 for the maximum. Only runs 2 and 3 had like conditions, and there the ratios are 0.58 and 0.67.
In run 2, the three balance violations that we looked at were on the host with most revocations. Run 3 had none, so deferring a slow host's turns may cost balance; one run does not show that.
An earlier run with only part of the work, on other machines, had 90 / 133 / 216 / 538 ms and passed.

| Runs 2 and 3, ms: p50 / p90 / p99 / last | New | 0.4.0 | Limit at p50 / p99 |
|---|---|---|---|
| First piece to first assignment | 61 / 99 / 158 / 257 | 68 / 153 / 387 / 867 | 7 / 20 |
| Revoked attempts | 0 / 0 / 0 / 369 | 0 / 0 / 0 / 519 | 0 |
| Last assignment to save | 93 / 189 / 362 / 531 | 95 / 212 / 384 / 804 | 12 / 38 |
| Save to outcome | 34 / 58 / 103 / 381 | 34 / 64 / 126 / 225 | 3 / 15 |

Those limits are of the earlier machines. Here a message took 2 ms at the median and 45 at p99, and each phase waits for the slowest of 16 sender hosts.

| Runs 2 and 3: new, 0.4.0 | Sender | Receiver | Replica | Readout emulator |
|---|---|---|---|---|
| Computing, % | 0.8, 0.9 | 0.05, 0.05 | 17, 15 | 0.6, 0.6 |
| In the kernel, % | 1.0, 1.0 | 0.11, 0.12 | 15, 15 | 0.8, 0.8 |
| Waiting for a CPU, % | 5.1, 5.5 | 0.25, 0.22 | 8, 7 | 7.3, 7.4 |
| Asleep, % | 93, 93 | 99.6, 99.6 | 60, 63 | 91, 91 |
| Per piece: CPU time, us | 51, 52 | 26, 27 | 11, 10 | 39, 38 |
| Wake-ups | 0.25, 0.27 | 0.20, 0.22 | 0.06, 0.06 | 0.95, 0.95 |

The work per piece on unlimited links has not changed. (The receivers' figures of run 3 are scaled from 13 of their 14 hosts.)

The new source's medians were higher in two of three pairs, which could have been a regression. Shorter runs see more similar steal, so we alternated four of 28 s on the machines of runs 4 to 6.
They have the leader's pause and no other fault. All passed, and they show no regression: the ratios are 0.86 and 0.55 for the p99, and 0.89 and 0.55 for the maximum.

| In order | Most stolen cores | p50 / p90 / p99 / last, ms | Revocations | Retries on the same host |
|---|---|---|---|---|
| 0.4.0 | 1.8 | 180 / 327 / 478 / 608 | 25 | 0 |
| New | 2.0 | 130 / 239 / 410 / 542 | 44 | 0 |
| 0.4.0 | 2.0 | 202 / 409 / 720 / 967 | 53 | 7 |
| New | 1.8 | 147 / 225 / 393 / 529 | 12 | 0 |

### 600 x 3,000

| Run | Release | Hosts with nodes | Most stolen cores | Saved | p50 / maximum, ms | Elections (1 planned) |
|---|---|---|---|---|---|---|
| 1 | 0.4.0 | 48 | 1.1 | 52% | 901 / 2,304 | 14 |
| 2 | New | 48 | 2.5 and 2.5 | None: the run did not start | | 1 |
| 3 | 0.4.0 | 48 | 2.4 and 2.4 | None: the same | | 1 |
| 4 | New | 46 | 2.2, a replica's host | 40% | 995 / 2,830 | 16 |
| 5 | 0.4.0 | 46 | 1.7 | 41% | 914 / 2,457 | 7 |
| 6 | New | 46 | 2.1 and 1.9 | None: the run did not start | | 1 |

An earlier run with only part of the work, on other machines, saved 28% beside two hosts with 2.5 stolen cores. No run lost a saved frame.

Raw TCP did not hold the shape on these machines either. After run 6, with all connections complete, it built 80% of the frames at 1 kHz, with a median of 2 s, and 93% at 700 Hz,
with a p99 of 3.7 s. Two earlier tries at 1 kHz built 97% and 37%, without that check of the connections. It has no deadline, so its 650 to 800 frames per second overstate the limit, and we did not find
the rate that it holds. The 400 of tfb are 50 to 60% of them.

### What stands in the way

- **The slowest sender host.** Every frame needs it, and no assignment avoids it. With 2.7 of its 4 cores stolen, the median tripled in both releases. In the earlier runs, the readout
  emulators made 1.0 of a sender host's 1.3 wake-ups per piece, so fewer wake-ups in the sender can gain little there.
- **Packets.** The wide shape sent 3.1 packets per saved piece in run 4, and 2.9 and 3.1 with 0.4.0, against 2 for raw TCP. Only several pieces in one write would go below 2, and this shape has no frame groups.
- **The connections at the start.** Three runs had not started 135 s after their launch. In the two whose errors we read, most receivers could not reach a starved host's senders.
  The p99 of the one-way delay was over 10 s while no frame was sent, so the dials probably kept the queues full by themselves. Raw TCP, which dials one connection at a time
  for each sender, was connected within 62 s right after run 6. The dials to a slow host need a limit across receivers.
- **The fault.** The scenario keeps a sender down for 320 ms, so no maximum can be half of the 564 and 623 ms of 0.4.0's best runs.

## What stands in the way for 9 MB pieces

`./dev bench real-farm` (16 x 40 at 100 Hz, 14.4 GB/s) under `perf`, one run of 8 s each, with compilers on the other cores. No frame was lost.

| ms of CPU time per piece | tfb | With the readout's checksum | `sendfile` baseline |
|---|---|---|---|
| Senders and receivers | 8.4 | 6.0 | 4.6 to 4.9 |
| Of that, the kernel's copy into the slot | 3.7 | 3.4 | 3.4 |
| The sender's checksum | 1.6 | 0 | 0 |
| The receiver's checksum, from the cache | 0.55 | 0.55 | 0 |
| The worker's check, in addition | 2.8 | About the same | 2.0 |
| Latency p50 / p99, ms | 84 / 365 | 65 / 104 | 12 / 25 |

Memory traffic is the cost. The copy alone runs at 2.5 GB/s per core, and the baseline pays it too; only a network card that writes into the slot would remove it.
The sender's checksum reads each byte from memory once more, and is about half of the distance to the baseline. A readout that supplies the checksum brings tfb to 1.3 times the baseline.
The baseline's latency ends at the last byte, and has no scheduler.
