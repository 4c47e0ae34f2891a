# Backlogs and returning receivers

## Problem

After a restart of all receivers, or a sender's partition, few receivers are trusted at first. Their turns advanced the virtual time by whole
strides, so they took the backlog, and the others forfeited theirs.

## Restart

140 receivers restart over 2.8 s. The excess is that of the fullest receiver over the mean; 1.5 frames are allowed. One run each, on real TCP.

| Version | Excess, frames | Maximum latency, ms |
|---|---|---|
| Pacing only after an election | 5.4 | 539 |
| Also after registrations, at twice the frame rate | 3.4 | 579 |
| The virtual time is paced instead, at twice its usual rate (chosen) | 1.4 | 574 |

A paced frame rate still gives the first receivers every frame until the next arrive. With 1,400 receivers, both versions
collapsed for lack of CPU on the busy machine, so that shape has no result.

## Partition

One sender is cut from 100 receivers for 4 s; 1.8 frames are allowed.

| Version | Excess, frames |
|---|---|
| Every failed attempt gives a backoff | 2.4, 6.4 |
| None if a missing sender has an outage in `DropAttribution` (chosen) | 0.4 to 1.5 in six runs |
| That, and pacing after the outage | 1.4 in six runs; no gain, so it was left out |

`SenderMonitor`'s cut senders were not used, because overloaded receiver links produce those too.

## A due turn on a failing path

In `slow-hosts` seed 3, a receiver's due frame needed four attempts, and was saved 0.15 s after its window had become one short. `BalanceWindow` now
moves the deadline of a receiver with a recent path failure forward by `frame_deadline`. Seeds 1 to 24 then had 1 failure instead of 2; seed 22 remains.

## Two frames on one link

The slowest frames of `production` were single attempts to receivers that had just restarted. We suspected their new connections, and the CPU time of the restart.
The ledger showed that only restarted receivers needed up to 434 ms from assignment to save, while the others needed at most 330 ms at the same moment, in 0.3.0 too.
So it was no regression. A receiver that returns with a turn that is almost a stride late takes that turn, and its next one a moment later. The second frame then waits a wire time for the first.

That turn now waits until the first frame is saved, for as long as it stays due. The table has the slowest frame at the restart of 70 receivers, in 22 s of `production` on 32 cores.
It omits one run of each version whose virtual CPUs waited 50 to 116 s for their host; the two of this release dropped 3% of their frames.

| Version | Slowest frame at the restart, ms |
|---|---|
| 0.3.0 | 499, 560 |
| Before | 521, 454 |
| The turn waits (chosen) | 383, 372, 374, 353, 369 |

The maximum of those five runs was 413 to 514 ms, now for frames whose receiver was killed at their last byte. Their retry began 10 to 100 ms after the kill.
The leader revokes as soon as a connection closes, so the likely cause is the exit of 70 processes with 240 sockets each on one machine.

## All 1,400 receivers

The first receivers to return have turns that span a whole stride. Even at the paced rate, the virtual time passed the turns of the last ones, which forfeited a frame.
It now trails the turns by one stride while the farm returns, so each receiver's first frame is not paced, and only further ones are.

| `all_receivers_restart` | Balance violations | Maximum latency, ms |
|---|---|---|
| 0.3.0 | 23, 21, 36 | 888, 921, 1,009 |
| Paced virtual time | 219, 0, 137 | 972, 1,202, 1,035 |
| It trails until half of the receivers are back | 3, 2, 84 | 1,763 with 382 drops on a contended host, 667, 768 |
| It trails for as long as registrations follow each other (chosen) | 0, 0, 0 | 791, 713, 1,007 |

The restart fills all 32 cores for 3 s, so the trusted receivers lag behind the registrations, and "half are back" came too early.
