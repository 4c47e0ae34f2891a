# The slowest frame

## Problem

`production` had maxima of 437 to 535 ms, against a limit of about 400. On separate machines, the maxima were 600 to 1,900 ms, and one receiver host
had most revocations. We traced the slowest frames of each run in its ledger. All local runs were on a machine whose idle CPUs ran compilers.

| Run | Slowest frame, ms | What its ledger shows |
|---|---|---|
| `production`, twice | 523, 517 | A receiver that was back from an isolation got a frame at once. The attempt stalled, and was revoked after 311 and 317 ms |
| The same | 440 to 484 | The receiver failed near the last byte. The retry took one wire time |
| The same, with the Raft logs on the compilers' disk | 450 to 522 | No revocation, and slow commits. With the logs on tmpfs, no such frames |
| 33 machines | 1,394 | One receiver host got half of its CPU for 7 s, and a queue of up to 2.6 s grew before it. The frame was assigned to that host four times |
| The same, without such an episode | 601 | A sender was down for 320 ms, registered after 430, and then greeted 1,400 receivers |
| 48 x 280, with every host paused for a tenth of the time | 702 | One sender's pause before the assignment, and another's after it |

In the episode of 7 s, each of the host's 100 receivers had to fail by itself. The host got 40 to 44 frames a second instead of 25 while every attempt
failed, and 40 frames in 250 ms when it recovered. The median attempt was revoked after 437 ms, because the host's own late saves had raised
the timeout to its maximum. Others took 600 to 750 ms, because a late report had started that timeout again.

## Changes

| Change | Rule |
|---|---|
| Crowded hosts | A host with twice its share of the open attempts, plus one, gets no frame while its turns can wait: three quarters of a stride. Attempts that have timed out count until a later one is saved |
| The retry's host | A retry avoids a host that is crowded, or had a timeout within the drop age |
| One timeout | The lag that late reports have used is taken off the longest timeout of a stalled or silent attempt |
| Retransmissions | After a revocation for silence, a receiver's turn waits for as long as the silence lasted, up to TCP's longest backoff of 1 s |
| Stalled senders | A frame that lacks only the pieces of senders whose status is 60 ms overdue is assigned at once, within the window |

The first rule needs no estimate of lateness, and also spreads the turns that are due after a recovery. The first two apply only to receivers that share an address.

### A slow host, on real TCP

Twelve hosts in network namespaces, with 24 senders and 7 x 80 receivers at 143 Hz, for 30 s on four cores. Four times, one host's ingress is limited to
between a quarter and 85% of its load for 1.5 to 6 s. One run a row.

| Version | p99, ms | Maximum, ms | Revocations | Worst share |
|---|---|---|---|---|
| 0.4.0 | 445 | 644 | 615 | 19.5% off |
| Before | 411 | 497 | 499 | 19.5% |
| Both host rules | 234 | 474 | 92 | 10.4% |
| They and one timeout | 271 | 456 | 77 | 19.5% |
| The same, but turns wait for half a stride | 396 | 468 | 215 | 10.4% |
| All five changes | 365 | 513 | 119 | 10.4% |
| Rejected: also the mean lag, until a receiver's timeout has doubled twice | 128 | 527 | 196 | 10.4% |
| Rejected: always the mean lag | 123 | 324 | 155 | 10.4% |

About 1% of the frames meet these episodes, so the p99 varies much. The revocations are the steadier figure. The third change has no measurable gain here; its reason
is the ledger above. With four such clusters on the four cores, the maximum was 1,142 ms before and 1,040 with the host rules, and no retry among the slowest frames stayed on its host.

In the simulator, with five episodes of up to 30 s in which a host's paths have up to 360 ms of delay (`farm --host-delays`, 24 seeds, shares of 12.06):

| Version | Seeds that break the balance | Mean p99.9, ms | Revocations |
|---|---|---|---|
| Turns never wait | 2 | 134 | 2,286 |
| They wait for a quarter, half or three quarters of a stride | 7, 7, 7 | 120, 117, 109 | 1,573, 1,357, 1,221 |
| Three quarters, and the virtual time never passes a waiting turn | 7 | 109 | 1,181 |
| Three quarters, and an uplink's limit forfeits no such turn (chosen) | 1 | 110 | 1,409 |

We first blamed jumps of the virtual time. The cause was `UplinkAccounts`: when its limit began, it forfeited all turns that the host had collected.

### Stalled senders

A stall before the assignment and one after it added up. Now the others send during the first, and the stalled sender sends as soon as it runs.
Its readout may have stalled with it, so a missing piece revokes the attempt only 60 ms later. Above 1 kHz the rule is off, because such attempts form no groups.

48 x 280 on real TCP. Each of 16 sender and 16 receiver hosts is paused for a tenth of the time, for up to 300 ms. No receivers share an address. Four seeds:

| Version | p50, ms | p99, ms | Maximum, ms |
|---|---|---|---|
| Before | 160, 144, 210, 141 | 524, 540, 577, 546 | 647, 711, 945, 809 |
| Now | 112, 104, 142, 99 | 361, 446, 394, 404 | 803, 1,063, 701, 621 |

The maximum did not improve: it is a frame with two or three revocations, none of which pays against a pause of at most 300 ms. In the simulator, this change
by itself gave these means of 12 seeds (`farm --sender-stalls`, `--receiver-stalls`):

| Time in stalls | p99 before and after, ms | Maximum before and after, ms |
|---|---|---|
| 3% | 323, 253 | 478, 387 |
| 10% | 490, 385 | 717, 625 |

### `production`

With four isolations and three kills of receivers in 44 s, one run each, the maximum was 519 ms before and 470 after. Before, two first attempts on returning receivers
took 317 and 407 ms. Afterwards, no attempt took over 260 ms.

### Separate machines

One run with all changes but the fix for uplinks, on 33 other machines: p50 90, p99 216 and maximum 538 ms, without a violation. No retry stayed on its host, and no
retried frame took over 300 ms. No host had a long episode, so this run does not show the gain in one.

### What it costs

Unused simulator seeds, without and with all changes. The same seeds fail in both versions of the first two rows; the others compare with an older commit.

| Profile | Seeds | Failures | Mean maximum, ms | Mean drops |
|---|---|---|---|---|
| `real-size` | 200 | 1, 1 | 885, 886 | 8.8, 8.2 |
| `overloaded` | 100 | 3, 3 | 1,565, 1,567 | 167, 166 |
| `slow-hosts` | 24 | 0, 0 | | |
| Default | 600 | 0, 0 | | |

`silent_faults`, shortened to 48 s, had a maximum of 157 ms in one run. That frame's retry met the same cut rack, as 1 of 27 did.

## What failed

- **A timeout from the mean lag instead of the longest,** so that one host cannot raise it for all. It is the only version that lowers the maximum behind a slow host.
  But that host's receivers then fail more often, and lose turns: 6 of 96 `slow-hosts` seeds broke the balance, against 1. On a farm with 20 distant receivers, it raised the retries
  from 9 to 37. The balance is a promise, so the long timeout stays.
- **One timeout for advancing attempts too.** Revocations for slowness rose from 2,422 to 2,721 in 100 `overloaded` seeds, and seed 5 missed its goodput.
- **A backoff for a host after two late attempts,** with one test every 160 ms. It needs a rate that fits every host, and leaves the burst after a recovery.
- **Avoiding a host as strictly as a failed receiver.** On a farm of one host, every receiver was then avoided, and retries went to those that keep failing.
- **Wrong guess: a stalled attempt is a stopped host.** Pauses in the simulator gave revocations after 45 to 390 ms, and none of the retries on one host. The real hosts were slow, and their queue was our own traffic.

## What stands in the way

- `production`: a receiver that falls silent at its last byte costs 20 ms until the assignment, up to 225 until its report is due, 20 for the timeout and 200 for the retry.
  Both slowest frames of the last run were such, at 461 and 467 ms. 430 ms needs shorter rounds of the decision stream, which cost CPU, or two attempts at once.
- Separate machines: 0.4.0 had a p90 of 106 ms, a p99 of 174 and a maximum of 623 on good machines. Half of that maximum is less than the restarted sender's outage.
- A host that is slow for longer than three quarters of a stride must get frames to keep its share, and these take up to 450 ms before their retry.
- A retry still knows no rack. It meets a cut rack as often as any attempt does, unless the rack's receivers have failed already.
