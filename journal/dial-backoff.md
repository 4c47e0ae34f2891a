# A saturated sender host: probes, not dials

## Problem

With `--sender-packet-rate 8000`, building did not resume after a sender restart
([recovery-traffic.md](recovery-traffic.md)). We suspected SYNs and planned a dial backoff. **That guess was wrong
for the onset**, and no dial backoff was tried. A capture on the limited host's `ifb` device, classified by TCP flags and
record kind, showed three stages. The normal load is 4,300 packets/s.

| Queue | What it adds | Packets/s, without their acknowledgements |
|---|---|---|
| Above 20 ms | Two probes per attempt, a reply to each, and tail loss probes for both | 560 probes, 490 replies, 460 retransmissions |
| Above 100 ms | Retransmission timeouts, which senders report as loss. Receivers then lower their burst limits, and need grants for several frames | Up to 1,500 repeated pieces, 1,200 loss reports, 1,700 burst limits, 1,400 announcements and grants |
| Above about 1 s | Resets, and dials that time out | Up to 2,700 SYNs and SYN-ACKs, and 1,900 resets (at a limit of 7,000) |

The first stage takes the spare capacity that would drain the queue. The second outlasts the queue.

## Each change by itself

12 x 1,400 nodes on 8 cores, `--run-duration-s 24 --seed 617 --is-compound --episode-period-s 30`, with the window of
`e16ef86`. One figure per run.

| Variant | Frames saved of 8,571, at 8,000 packets/s | At 7,000 |
|---|---|---|
| Unchanged | 2,796; 2,849 | |
| No loss reports | 3,987; the queue grew to 2.7 s | |
| No loss reports, and only the first probe | 6,375 | |
| No probes until a path is known to be fast | All | |
| No probe replies | All, the latest after 1.42 s | |
| No probe replies, and only the first probe | All, the latest after 1.09 s | |
| No reply while the sender detects a queue | 4,450 | |
| Also no loss report then | All, the latest after 1.47 s | 1,568 |
| That, and the second probe to another sender | 6,045 | |
| That, and the second probe after 80 ms | All, the latest after 1.10 s (to another sender) | 5,413 (to the same) |

A second probe after 80 ms is too late for a lost packet, because the leader then revokes the attempt.

## The candidate

Commit `3043b48` has it, with its tests; `5f8c577` removed it, and it was then restored.

- A sender samples one written connection every 8 ms. While the last four all have unacknowledged data, it reports
  no loss, and answers only probes that follow a prompt acknowledgement.
- A receiver repeats an unacknowledged probe after 40 ms only if few pieces are missing. At 240 senders, one slow host
  is "few", so that shape gains only the first part. It was not run.

Alternating runs, on `2a35412`:

| | Before | Candidate |
|---|---|---|
| Frames saved at 8,000 packets/s | 3,901; 3,626; 2,864 | All; all; all |
| 1% loss at 120 senders, maximum latency in ms | 129, 211, 238 | 156, 144, 135 |
| 3% loss, maximum latency in ms | 414, 341, 375 | 395, 457, 379 |
| 3% loss, p99 in ms | 253, 276, 243 | 212, 246, 216 |
| 14,000 packets/s, `--seed 617 --is-compound` | Not run | No violation |
| 14,000 packets/s, `--seed 2 --is-lossy` | One outcome 19 ms late; no violation | **159 avoidable drops and 56 late outcomes**; no violation in two later runs |

Two earlier runs of the candidate at 8,000 saved all frames and 7,683; in the second, the queue was gone 7 s after the fault.

## Why it was removed, and restored

The first lossy run failed, and its cause was not known. While one replica was cut off, the connection between the other two
timed out, which cost an election, and the ledger has no record for at least 0.75 s. The queues of both sender hosts
were empty at that time, so nothing points to the candidate, but five runs do not exclude it.

The stall began 0.9 s after two replicas had been isolated for 2 s, and an old run had it too. That points to the
[survey's new probes](majority-recovery.md#the-probes-caused-a-storm), which both versions had. With the candidate
restored, `--seed 617 --is-compound` saved every frame at 10,000 packets/s; at 8,000, one episode cost 1,769 frames and
building resumed after 9 s (one run each). With the probes fixed, `--seed 2 --is-lossy` had no violation.

The candidate also does not end the third stage, which a dial backoff might.

## Replaced by budgets

The sender now tracks all unacknowledged writes, to keep its backlog in user space. A write that stays unacknowledged
while a later one passes is not behind the sender's queue, so the sender repairs it itself, with a tail probe. That made the
queue detector, probe replies and loss reports unnecessary. Receivers see loss in their own count of out-of-order packets,
which delay does not raise, and probe only to find broken connections. One older dial still stays open: with a single one,
the connect timeout would have to exceed the longest round trip.

| 3% loss at 120 senders, three alternating runs of 8 s | Before | After |
|---|---|---|
| p50, ms | 88, 88, 87 | 61, 60, 61 |
| p99, ms | 249, 182, 176 | 295, 328, 295 |
| Maximum, ms | 554, 364, 507 | 590, 434, 452 |
| Revocations | 18, 10, 8 | 54, 67, 53 |

The p99 is worse. The revocation rule changed at the same time, and the two causes were not separated. We suspected an
exhausted budget, but refunding successful probes changed nothing: the p99 was 306 ms without it.

Keepalive probes first had the period of idle redials, at least 1 s. With 140 receivers that is less than the time between two
frames, so they ran during the run, at an estimated 1,700 packets a second for six senders. The period is now 15 s.
