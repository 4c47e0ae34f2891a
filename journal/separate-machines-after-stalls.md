# The full shape on separate machines, after the work on stalls

## Question

Stalls no longer count as [overload](admission.md), frames [record their waits](drop-attribution.md), [late turns](late-turns.md) stay due, and [dials](dial-window.md) are self-clocked.
Does `scenarios/ordinary_faults.toml` (240 x 1,400, 100 s) now pass three runs on separate machines, with every check on, no violation and no avoidable drop?
If a frame is dropped, does the drop name a true cause?

One machine has neither hosts that stall separately nor paths with their own queues. 33 machines of 4 cores are the fewest that carried this shape before.

These machines stalled less than earlier ones, so a second question followed: does the shape also pass with injected stalls of all hosts, and with a host's paths delayed for seconds?

## Method

We used all 33 machines that we started, without idle loops: 3 replica hosts, 16 sender hosts and 14 receiver hosts. Before each run, chrony reported offsets under 0.2 ms.
Every host sent a datagram to every other each 100 ms, which shows a path's delay without TCP. "New" is `20ea8708`, and "old" is `bfbfa933`, before these changes.
The runs are numbered in their order, and none is omitted. No run lost a saved frame or delivered one twice without a mark. *Steal* is in cores, of a machine's four.

## Without injected stalls

**The new source passed three of three runs.** No run dropped a frame.

| Run | Source | Steal: median, worst host | Slowest datagram, ms | p50 / p99 / last, ms | Revocations | Elections (2 planned) | Violations |
|---|---|---|---|---|---|---|---|
| 1 | New | 0.27, 1.0 | 354 | 76 / 782 / 1,065 | 158 | 2 | None |
| 2 | New | 0.26, 1.5 | 324 | 92 / 253 / 460 | 149 | 2 | None |
| 3 | New | 0.28, 1.4 | 462 | 82 / 229 / 485 | 91 | 3 | None |
| 4 | Old | 0.33, 1.8 | 3,046 | 78 / 400 / 849 | 446 | 2 | 86 of the balance |

**Run 4 does not show that the changes fixed the balance.** One of its receiver hosts lost 2.7 to 3.3 cores for 8 s, and its paths took up to 3 s. No run of the new source met such an episode.
Releases 0.3.0 and 0.4.0 had failed six of six runs on other machines that stalled more, with up to 7.6% and 3.3% dropped.

| Phase, ms: p50 / p90 / p99 / last | Run 1 | Run 2 | Run 3 | Run 4 |
|---|---|---|---|---|
| First piece to first assignment | 22 / 54 / 236 / 454 | 28 / 54 / 91 / 169 | 23 / 43 / 75 / 176 | 21 / 40 / 88 / 158 |
| Revoked attempts | 0 / 0 / 0 / 420 | 0 / 0 / 0 / 235 | 0 / 0 / 0 / 214 | 0 / 0 / 69 / 773 |
| Last assignment to save | 34 / 79 / 539 / 882 | 41 / 77 / 144 / 408 | 37 / 74 / 124 / 429 | 36 / 66 / 229 / 542 |
| Save to outcome | 18 / 33 / 66 / 234 | 19 / 35 / 64 / 162 | 19 / 41 / 66 / 199 | 17 / 27 / 45 / 113 |

The last frames of run 1 came while the host of the largest senders lost 2.3 to 2.9 cores for 6 s. Those of runs 2 and 3 waited for the sender's restart.
The median host used 0.8 core. The replicas took 9.8 us per piece in run 2 and 9.9 in run 4, so the record of waits has no visible cost.

## With injected stalls

Each host stopped its nodes with `SIGSTOP`, independently of the others, for 27% of the time (30% before the limit). A stall was log-normal, with a median of 120 ms and a limit of 300.
Clients and kernels ran on, and the checker was not told. Runs with one seed have the same stall times, but their own steal. **Every run failed.**

| Run | Source | Seed | Stalling hosts | Worst steal | Dropped of 35,715 | `no_bandwidth` / `scheduler_unavailable` | Wrong names | Frames over 2 s | Balance violations | Elections | p50 / p99 / last, ms |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 5 | New | 1 | All | 1.3 | 522 | 0 / 465 | 4 | 647 | 113 | 28 | 847 / 2,104 / 2,574 |
| 6 | Old | 1 | All | 1.0 | 632 | 621 / 2 | 625 | 8 | 141 | 36 | 748 / 1,704 / 2,098 |
| 7 | New | 1 | No replica's | 1.1 | 0 | 0 / 0 | 0 | 1 | 1 | 2 | 561 / 1,039 / 2,019 |
| 8 | New | 2 | All | 1.0 | 2,424 | 801 / 739 | 6 | 862 | 74 | 39 | 880 / 2,086 / 2,388 |
| 9 | Old | 2 | All | 2.4 | 2,591 | 2,037 / 110 | 2,379 | 267 | 241 | 41 | 793 / 1,981 / 2,258 |

- **The names are now almost all true, and the number of drops has hardly changed.** Run 5's wrong names are three of `link` and one of `unreachable`.
- **More outcomes are late, in both pairs.** This is probably the cost of shedding less. The old source shed frames at a median age of 0.95 and 0.66 s. Now they wait until the drop age:
  the late ones were recorded at a median of 1.7 to 1.9 s, and their outcomes still had to pass stalling replicas and senders.
- **Chains of elections stop the assignments.** In run 5, 483 of the 522 drops came within 2.5 s after an election, and run 7 dropped nothing. The longest gap without an assignment
  was 1.14 s in run 5 and 1.76 s in run 8, although a majority ran for 0.72 and 1.29 s of them. In the latter, three leaders in a row assigned nothing, while over 500 complete frames collected and 7 attempts were open.
  The old source has gaps of up to 1 s in run 6. A new leader [waits for a status from every sender](election-chains.md).
- **A starved sender host is named.** From 67 to 75 s of run 8, one lost 2.6 to 3.6 cores, got 0.6, and its paths took up to 587 ms. The ledger has 1,776 drops from 68 to 76 s.
  1,586 of them name only that host's senders, for `cpu`, and 188 are `scheduler_unavailable`. Run 9's drops began with a starved sender host too, and blamed mostly links and reachability.
- **A due turn can wait for seconds.** In run 7, a receiver lost attempts at 78.0 and 78.6 s, and got the next at 82.2 s, although its host ran for three quarters of that time.
  It saved 13 frames for a share of 15.14. [Early assignments avoided it](bugs/turn-avoided-by-early-assignments.md).
- **Two long attempts use up a frame's time.** Run 7's late frame lost its first attempt after 0.75 s, and its second took 0.6 s.
- **One attempt was never revoked.** In run 5, it stayed for 1.55 s on a host with two stolen cores, until its frame was dropped.

On one machine, the same pattern had [cost at most 3 frames](overload-evidence.md#revocations-tried-and-not-kept), with fewer faults and without paths or steal.

## Not run

The injected delay of a host's paths gave way to the second pair of runs. `soak.toml`, the wide shape and the fast shape were not repeated, so the dial window met no starved host with 3,000 receivers.
All processes of each run were ready within 9 s.
