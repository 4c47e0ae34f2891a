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
