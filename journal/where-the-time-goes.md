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
