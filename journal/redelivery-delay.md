# Healthy frames that fail with their killed workers

Finding 25 of the [audit](audit.md): three `kill_clients` faults hit the worker of one healthy frame,
which was then written to a file and recorded as failed.

## What a receiver can know

A frame that always crashes reconstruction must fail after exactly `max_delivery_count` deliveries,
by any signal. It can crash at any time of its processing, and it can end all workers of its receiver:
the OOM killer can end a whole control group, and a supervisor can stop the others. So every exit of
a worker that holds a frame may be that frame's doing, and must count. The receiver is free only in
**when** it offers the frame, and that helps only against kills that come close together.

## The timelines

The audit's fault plans were replayed against a queue model of each receiver, with random arrival
phases and processing times. The model is not part of the repository. It fails frames in all four
affected plans, with these kill times:

| Seed | Receiver | Workers | Kills, in s | Uptime before a kill, if short |
|---|---|---|---|---|
| 851 | 12 | 1 | 26.32, 26.62, 30.72 | 50 ms |
| 851 | 9 | 1 | 30.72, 30.94, 34.27 | 40 ms |
| 853 | 1260 | 3 | 14.17, 14.75, 26.18 | 110 ms |
| 617 | 1260 | 3 | 51.08, 54.84, 58.52 (and 59.73) | |
| 843 | 270 | 3 | 19.95, 26.05, 30.38 | |

A worker of a receiver with three needs about 10 s for a frame, and starts again after each kill.

## Options

Model results for seeds 1 to 2,000, at 240 x 1,400 for 90 s, with the plans for several hosts.

| Option | Healthy frames failed per run | Runs with any | Verdict |
|---|---|---|---|
| None; other frames already go first | 0.56 | 31% | |
| 1 s or 5 s before the last delivery only | 0.49, 0.53 | 29%, 32% | The first guess. A burst can as well use the first two deliveries. |
| Last delivery after another frame's release, or 10 s | 0.48 | 30% | A release says nothing about the next kill. |
| 0.5 s or 1 s after the exit is noticed, before each redelivery | 0.27, 0.17 | 17%, 12% | The delay can end before the replacement starts. |
| **0.5 s after a worker is present, before each redelivery** | **0.15** | **10%** | Chosen. It covers an outage of any length. |
| The same with 0.25 s, 1 s or 5 s | 0.14, 0.16, 0.14 | 9%, 11%, 10% | The value is not critical here, as the audit's bursts have uptimes below 0.15 s. |
| Exits of several workers together do not count | 0.13 | 12% | Rejected, see below. |
| That, and the chosen delay | 0.04 | 4% | |

Ignoring joint exits gives a frame that ends all workers, or one worker with several frames, more than
`max_delivery_count` deliveries. The frames beside it can then reach the overall limit together with it.

A delay in the consumer would let an older worker take the frame at once. But `acquire_frame` of a new
consumer would then ignore an offered frame, and a short-lived one would never get it. For the same
reason, the receiver's delay does not begin again when the worker disappears.

**A worker that crashes on every frame still fails them all.** Holding back last deliveries until some
frame is released would fill the receiver instead. That suits one broken GPU, but after a bug in all
workers the farm would refuse frames, which now reach files. It is not built. `TfbWorkersExiting`
alerts on the exits, and the receiver can be drained.

## Measured

One audit run each, with `--is-compound`, 1,400 receivers and 46 s, on 6 cores. Seeds 46, 53 and 62 are
the first three for which the model predicts a failure by a burst. All seven new runs saved all 16,428 frames,
failed their 46 crashing frames as expected, and had no other violation.

| Seed, senders | Healthy frames failed before | With the delay |
|---|---|---|
| 46, 8 | 2 | 0 |
| 53, 8 | 1 | 0 |
| 62, 8 | 0 | 0 |
| 843, 12 | 1, in the fifth audit | **1**, by the three separate kills above |

The delay costs a crashing frame 1 s more in its slot. Frames without an exit never wait.

**What remains:** `max_delivery_count` kills, each after the frame has been delivered again and before
its release. Seeds 617 and 843 have such kills. Where they are common, raise `max_delivery_count`.
