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
