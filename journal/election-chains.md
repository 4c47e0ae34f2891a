# Chains of elections

## Problem

When all hosts stalled for up to 0.3 s, [separate machines](separate-machines-after-stalls.md#with-injected-stalls) had 28 and 39 elections in 100 s, and gaps of up to 1.8 s without an assignment.
We laid the ledger of one run beside the replicas' stalls.

- **A term begins without knowledge of any piece.** A frame is assigned, or an early attempt saved, only once the same leader has a status from every sender. With 16 stalling sender hosts, that took 230 to 270 ms.
- **Followers waited at most 180 ms for a stalling leader.** An election therefore saved up to 120 ms and cost that wait. A successor that stalled before the last status left nothing behind, and the next one began again.
- **The election also turned early assignments off.** It silences most senders, which counted as a shared resource for 0.4 s.

**Wrong guesses.** A new leader's wait for the receivers' answers lasts only 30 ms. A follower's own stalls do not count against the leader: `ActiveClock` already limits each to 12 ms.

## Decision

- While a replica's stalls recur within the drop age, it announces 1.5 times its longest recent one, up to `drop_margin`. A follower still waits at most five times what it would announce itself, so one that does not stall takes over.
  Only the campaign waits that long. The timeouts of reachability and of the scheduler keep the former limit of 150 ms.
- A silence of most senders that ends within the sender timeout of a term's start does not prevent early assignments.

Votes and the log are unchanged, and so is the failover after a closed connection or a single stall.

## Options

`tfb-simulate farm` with 16 senders and 120 receivers at 100 Hz for 15 s. Every host stalls for 30% of the time, for 50 to 450 ms. 16 seeds, and the means of their latencies:

| Version | Elections | Drops | p50 / p99, ms |
|---|---|---|---|
| Before | 199 | 7 | 504 / 1,254 |
| In a term's first 0.6 s, early assignments however many senders are silent | 198 | 4 | 443 / 1,149 |
| The same at all times; it has [failed under a CPU overload](overload-evidence.md#options) | 197 | 8 | 417 / 1,128 |
| An estimate that triples with each stall, up to 240 ms | 122 | 8 | 481 / 1,220 |
| An estimate of up to 500 ms, which decays in 10 s | 39 | 7 | 458 / 1,145 |

The second row alone did not help the real run below. Only its rule about the majority was kept: the limit of a quarter silent senders also protects a leader's start on overloaded CPUs.
The chosen version has the two fixes of that day for [cut receivers](bugs/attempts-kept-on-cut-receivers.md) and [due turns](bugs/turn-avoided-by-early-assignments.md) too:

| Seeds | Seeds with a drop, before and after | Drops | Most in one seed | Mean p99, ms |
|---|---|---|---|---|
| 48, with those above | 23, 8 | 57, 90 | 13, 76 | 1,284, 1,179 |
| 96 unused ones | 42, 15 | 98, 29 | 10, 7 | 1,257, 1,179 |

The elections of the first 48 fell from 612 to 207. In the seed with 76 drops, three leaders in a row stalled for 360 to 400 ms, so each cost the longer wait and an election.

The full shape ran for 70 s on one machine, whose idle CPUs ran compilers. Every host stalled for 30% of the time, for up to 300 ms. Each cell is one run, and the elections include the start and a leader kill:

| Version | Seeds | Elections | Drops of 25,000 | p99, ms |
|---|---|---|---|---|
| Before | 12, 13 | 38, 34 | 0, 0 | 1,225, 1,091 |
| Only the second row above | 11 | 29 | 6 | 1,106 |
| With it, an estimate of up to 240 ms | 11 | 8 | 0 | 872 |
| With it, an estimate of up to 300 ms for all timeouts | 11 | 4 | 41 | 1,270 |
| The chosen wait, and the whole second row | 11 | 5 | 1 | 930 |
| Chosen, before the last change for cut receivers | 11 to 15 | 5, 6, 4, 7, 4 | 3, 1, 0, 0, 0 | 1,087, 934, 1,081, 1,002, 964 |
| Chosen, beside running tests | 11, 12 | 5, 6 | 4, 0 | 1,258, 919 |

Seed 11 had 5 drops in an earlier run before the change. The run with 41 revoked 36 attempts just after a stall of the leader, because a stall within its estimate restarts no timer. That is why the scheduler keeps the former limit.

## Cost

A leader that has been stalling, like its followers, and then fails silently or stalls for longer is replaced after up to 0.33 s instead of 0.18 s. That is more than the drop margin, as such a stall is anyway.

The same unused seeds fail before and after: none of 400 default ones, 1 of 40 for `real-size`, and 2 of 20 for `overloaded`. Of 32 `slow-hosts` seeds, 4 fail before and 5 after, which is the cost of the fix for cut receivers.

## Open

**The elections are gone, but these runs do not show fewer drops.** The frames that we traced lost their first attempt at an age of 1 to 1.3 s, and their retry met another stall of a receiver or of the leader. Separate machines were not tried again.

Not built: saving an early attempt on its receiver's report alone, which would make a short term useful. The report lacks the frame's `payload_bytes`.
