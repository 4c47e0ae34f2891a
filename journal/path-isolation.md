# Keeping one path's delay out of what all paths share

## Problem

A slow uplink of some receivers kept dropping frames that the others could take, after [uplink accounts](uplink-accounts.md), a retry budget and several backoffs.
The ledgers showed what these drops have in common: the delay of one path was charged to something that all paths share.

| Shared | How a slow path took it | Evidence |
|---|---|---|
| A sender's window | An overtaken write counted for as long as it made any progress, and the oldest frames, which were the slow ones, wrote first | Retries on the healthy rack took 450 to 530 ms instead of 70 |
| The attempts | A failed attempt returns its turn, and an expired one was no failure, so the slow receivers stayed at the head of the queue | With a CPU limit, a tenth of the receivers got nearly every assignment for 5 s |
| The farm's mean duration | An expired attempt was a sample | The window shrank until only those receivers had attempts |

## Decision

One rule serves in all three places: **what a later one has passed waits for its own path.**

- **`SendWindow`:** a connection does not count once a write that began a period later was acknowledged without a queue. Packets in the host's own queue still count.
- **`FailureWindow`:** receivers that keep failing while others save share one window of attempts. It needs no declaration. It replaces the limit that the spare retry
  budget set for them, which allowed 105 attempts at once.
- **An attempt that expires after a later one was saved** is a failure of its receiver, and no sample.

Three failures had been invisible for too long:

- A receiver repeats the report of a stall every 160 ms. Before, its [failure during a stall](bugs/receiver-fails-during-stall.md) showed nowhere.
- A complete frame whose sync hangs is a stall, also while the wire time of a link that is declared too slow still runs.
- A broken connection is raced by a new one 20 ms after its probe, instead of 320 ms, so the attempt survives. Only one dial is that early, because
  [dials saturate a slow host](dial-backoff.md).

A retry also avoids the declared uplink of a recent failure, as it avoided the host.

## Measurements

Real TCP on four cores of a machine whose idle CPUs ran compilers. Several clusters at once compete for those cores.

| Case | Clusters at once | Dropped frames before | After |
|---|---|---|---|
| A declared slow uplink, 4,000 frames | 3 | 0, 0, 0; the slowest took 890 to 1,213 ms | 0, 0, 0; 603 to 650 ms |
| Its onset, 700 frames | 4, twice | 60, 25 and six times 0 | 0 in all eight |
| The same, which saturates the cores | 6 | 160, 117, 180, 6, 0, 114 | 130, 0, 85, 46, 4, 0 |
| An undeclared slow uplink, 2,000 frames | 6 | 71 and five times 0 | 0 in all six |
| 24 of 32 links slow down from 10 to 0.3 Mbit/s, 1,000 frames | 6 | 587, 794, 28, 795, 635, 580 | 4, 16 and four times 0 |
| The same from 5 Mbit/s | 6 | 363 and five times 0 | 0 in all six |
| A firewall forgets one sender's connections, 200 frames at 200 Hz | 2 before, 3 after | 9, in one run | 0, 0, 0 |

700 receivers and 8 senders on one core, with a tenth of the receivers behind an undeclared slow uplink. The CPU limit alone dropped 14% of 18 s and 6% of 12 s.
Each row includes those above. The first three figures are of 18 s, the others of 12 s.

| Version | Dropped |
|---|---|
| Before | 52% |
| The send window | 30% |
| A failure window, which counts an expiry if a later attempt was 1.5 times as quick | 46, 33, 34% |
| That expiry counts twice | 36, 37% |
| Any later save suffices | 24% |
| A sender that seems down excuses no such failure (chosen) | 12% |

The final code then ran in turn with and without the slow uplink, on a busier machine: 33, 30 and 32% against 27, 23 and 25%. So the uplink still costs about 7 points.
Each slow receiver must lose one frame before it is known. With two cores, which this machine does not saturate, neither version dropped a frame.

| Simulator profile | Failed seeds before | After |
|---|---|---|
| `real-size`, from 71,000,000 | 17 of 2,000, and 5 of the first 860 | 5 of those 860, two of them the same |
| `real-size`, from 74,000,000, also with the [outage fix](bugs/retry-returns-to-failed-receiver.md) | Not run | 3 of 828 |
| `overloaded`, from 72,000,000 | 7 of 120 | 5 of 120 |
| `slow-hosts`, from 73,000,000 | The first of these two seeds fails too | 2 of 24, before expiries counted as they do now |

These sweeps are too small to show a gain. The repeated stall report alone repaired 5 of 15 failed `real-size` seeds. In the others, a retry met the same fault of a
group of receivers, a path lost packets near the last byte, or half of the farm was gone.

## Wrong guesses

- **A later attempt must be clearly quicker.** Under the CPU limit, healthy attempts took 500 to 800 ms, and the slow ones expired after 1,000. Most failures were not counted.
- **The failures can be counted where the backoff begins.** Starved senders seem to be down, and an outage excuses the backoff. So a slow receiver got its next frame in the same step.
- **The send window still collapses on saturated cores.** A trace showed it almost never full, with 30 to 50 ms between its polls.

## Not chosen

- **An inferred uplink with a limit from the attempts' lateness,** as a declared one has. A host that stalls is late too, and would lose its share. The failure window opens while
  most of its attempts succeed.
- **Ending every excuse at the last moment for a retry.** After a sender's isolation, TCP usually resumes sooner than such a retry ends.
- **Keeping an attempt that advances while a missing sender's link is busy.** Only 10 of 852 such revocations in 480 `real-size` seeds had a busy sender.

## Cost

A receiver that is repaired among many failing ones waits for up to 16 of their attempts. An undeclared slow uplink is used far below its capacity.
