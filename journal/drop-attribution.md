# Drop attribution

## Problem

A `no_bandwidth` or `transfer_timeout` drop had to name a node, and the leader chose it by ranking the senders'
missing pieces and by the receivers' peak rates. Thirteen known issues were wrong names, and so were 9 of the 22 failures
in 500 `overloaded` seeds. Durations cannot locate a queue: overloaded receiver links and the overloaded link of the only
large sender give the same progress reports.

## Decision

Nodes measure their queues (`docs/internals/protocol.md`, "Stated queues"), `QueueMonitor` collects the statements, and
`DropAttribution` names only those nodes, unreachable ones, or a stalled path. Otherwise the drop is `undetermined`.
The ledger stores the attribution beside the reason. The ranking is deleted.

Later the drops were changed to name their frame's [longest wait](#the-longest-wait).

## What was tried

| Step | Result |
|---|---|
| Only the control round trip and the sender's own queue | Not built: a limit on the data network alone, as in `slow_sender.toml` and `packet_rate_overload.toml`, shows in neither. An echo over idle data connections names it: 162 of 162 and 272 of 272 drops in shortened copies |
| The kernel's smoothed round trip instead of that echo | Not built: a connection is used once in seconds, so the value outlives its queue |
| An own link that is busy for 90% of 0.4 s; any one receiver with a busy link | 1,371 wrong names in 200 seeds. Healthy links at 80% load are that busy for seconds while a backlog drains |
| The link must also deliver less than is published; half of the receivers must be busy | 265 wrong in the same seeds |
| Rates over 1.6 s, and a poll counts only the time since its write | 211 wrong in 500 other seeds. A full window triggers a poll just after a write, so a healthy link had measured as little as 0.85 of the published rate |
| Busy for 95% of 0.8 s; pieces count at their publication | 0 wrong in two further sets of 500 seeds. The undetermined share rose from 48% to 60 and 64% |
| A sender is unreachable if it has stalled attempts and delivered nothing since | On real TCP, overloaded receiver links made 89 drops name all senders |
| Most receivers with an attempt must report the stall | 7 wrong in one run |
| Receivers with a stated queue do not count | 50 wrong in a run on busy cores: nothing was saved for 1.2 s, and too few receivers had stated their queue, presumably |
| Only failed connections count while a receiver is the bottleneck | 135 wrong in 1 of 12 runs, probably because dials fail too. With links at 30% of the load instead of 70%, in 8 of 8 runs on busy cores |
| The sender must also state that it has had no acknowledgement or echo for 0.4 s | At 30%, 209 to 307 wrong in three runs: TCP's backoff silences a healthy sender for that long |
| For 1.2 s, and no receiver may state a queue | 0 wrong in eight overload runs. But on busy cores, a receiver's short queue then hid a sender that was cut, in 4 of 6 runs |
| For 1.2 s, whatever the receivers state | At 30%, a healthy sender was unreachable in 1 of 8 runs |
| Receivers that state a queue count in the sender's favour | In 1 of 10 runs, and in 3 of 5 with the limit on the data network alone |
| Any input on a data connection is contact: a grant, a probe or a handshake too (chosen) | In none of 4 and 8 runs. The receivers' outgoing direction is idle, so that input arrives. The cut sender was named in 4 of 4 |

The simulator's uplinks and packet limits have queues of under a millisecond, which explains its undetermined drops.
Real switches will be similar; this was not measured on hardware.

## A limit on the receivers' data traffic alone

No control echo crosses such a limit, and the senders probed only idle receivers, so 89 to 96% of its drops were undetermined. A sender now requests two echoes at once. They share
its own link, so their difference is a queue before one receiver. An echo from the receiver's side was rejected on paper: it needs a reference elsewhere, which a farm of busy receivers lacks.

20 receivers with 70% of the load each, on busy cores. Undetermined drops, one figure per run:

| Version | Four equal senders | One large sender |
|---|---|---|
| Before | 96% | 89% |
| One candidate, and one comparison in 100 ms | 0% | 38% |
| Four candidates | 1% | 12, 21% |
| A search every 25 ms, but only while transfers begin late | Under 5% in 10 of 11 runs, once 24% | 0, 26% |
| The same, with a threshold of 32 ms instead of 8 (chosen) | Under 1% in 5 of 6 runs, once 23% | 22, 27, 55% |

With 8 ms, `overloaded` seed 42,000,042 named a healthy receiver, whose paced link delayed echoes by 10 to 20 ms. With 32 ms, 500 unused seeds had no wrong name.

The large sender's bursts overflow the queue, and the link is then idle during TCP's backoff. The first drops can precede any queue that lasts 0.4 s.

## Two attempts per receiver link

The ranking also enabled this part of the window. Frames saved of 1,000, one run each on a busy host:

| Condition | Equal senders | One large sender, limit on data only |
|---|---|---|
| 0.3.0 | 443 | 558 |
| No sender states a queue | 501 | 198 |
| Also no attempt has stalled | 387 | 456 |
| Stalls matter only if no receiver states a queue (chosen) | 481 | Not run |

Requiring a receiver's statement would disable it in the simulator, whose receivers state nothing.
With one `htb` class per receiver on the senders' host, every sender states its own link, because its packets do wait there.
The goodput fell from 0.955 to 0.883, and returned to 0.948 once only a minority's statement disabled the rule. Those drops
still named all senders: a sender cannot tell such classes from a fair queue on its own link. A statement of most senders now counts only
if they deliver their declared rates. That run then had 451 undetermined drops and no name, and 500 `overloaded` seeds had no wrong
name and 12 failures, against 15. Any named sender now disables the rule.

## Cost

The failures of `overloaded` were 17, 16 and 7 of 500 in the last three versions, on different seeds, against 22.
`real-size` had 3 of 500, against 0.8%. While its frames are over 0.5 s old, a sender requests 40 echoes per second.

## Thresholds of stated queues in release 0.4.0

Durations of transfers do not locate a queue: behind overloaded receivers, equal senders differ tenfold. A drop
therefore blames a link or CPU only on one of these measurements, each over at least 0.4 s:

| Measurement | Nodes | It shows a queue if |
|---|---|---|
| Time with packets in the host's queue | Senders | It reaches 95% of 0.8 s, and the link then delivers less than the readout publishes. If most senders state this, each must also reach 75% of its declared rate: the host may have a queue per receiver. |
| Wire time of the received frames | Receivers with a declared link | It exceeds 90%, on half of the receivers |
| Echo of a batch or view, above its least round trip | Both | Most exceed 8 ms, while another node's echoes at that replica do not. The time within both processes is subtracted. |
| Echo over idle data connections, 40 per second while frames are over 0.5 s old | Senders | All exceed 8 ms, while a quarter of the senders see no delay |
| Two echoes at once over data connections without unacknowledged bytes, while transfers begin that late | A quarter of the senders, about a receiver | That receiver's is mostly later by 32 ms. Its time in the receiver's socket is subtracted. |
| Lateness of timers | Both | The median exceeds 8 ms. This is a queue for a CPU. |

A drop uses the statements of the last 1.6 s. It omits a queue that has lasted at most half as long as another, and
otherwise prefers the senders, because every frame needs each of them.

## The longest wait

**Problem.** A drop named whatever evidence existed at its moment, by a fixed order of predicates. On stalling hosts that was the wrong
evidence. A stall is one late timer, so the median lateness missed it, and the sender was `unreachable`. Views that waited for a stalled
receiver were a queue on its link. One such statement among all receivers named that receiver for frames that had never been assigned
to it. The senders' silence during the leader's own repeated stalls counted against them, and a log that did not commit was not seen at all.

**Decision.** Everything that can delay a frame is a `SampleMask`: 64 instants of the last frame deadline. Nodes declare their stalls in
it, `WaitRecorder` records the leader's observations in it, and `DropAttribution` gives each instant of the frame to one cause.
`docs/internals/protocol.md` has the order. Deleted: `QueueHistory`, the latest outage per sender, the longest failure per frame, the
search for the longest queue of any receiver, and the rule that an attempt's other missing senders excuse a late piece.

| Option | Verdict |
|---|---|
| Visit every waiting frame in each `progress_period` | Rejected on paper: 450,000 visits a second at 45 kHz |
| A cumulative stall counter per node | Rejected: a new leader has no earlier value, and stalling hosts cause elections |
| Mark each interval that a stall touches | Rejected: many short stalls would cover all the time. The instants are samples |
| A stall is a silence until it is declared | A sender at `nice 19` beside three busy loops stalled for about 1 s at a time, and 1,499 of 4,124 drops were `unreachable` (1,880 of 4,007 before) |
| Its silence is a stall if it had stalled for a quarter of its time, partly in the frame's life (chosen) | None of 4,870. Another 2,615 were `missing_piece` without a cause, in one stall of 3 s |
| Any stall of a sender ranks before the links | With nine clusters on four CPUs, short stalls of other senders took the drops of one's overloaded link. Only an outage ranks there now |
| A shed frame's own life | Frames that were shed young were `unreachable` or undetermined: 42 of 513 in one run. They now get their backlog's waits |
| The frame's stalled attempt competes in an overload too | On overloaded receiver links, `status` named healthy senders for 13 drops in each of two runs. It counts only without an overload |

The record costs a frame one store, and a progress report one comparison. The rest runs every 20 or 31 ms, or at a drop. The leader's
time per frame was not measured again.

48 senders and 280 receivers at 71 Hz for 25 s, on 35 hosts that each stall by `SIGSTOP`, the replicas too. One run each, on a busy machine:

| Stalls | Version | Drops | Named a link | `unreachable` | `missing_piece` without a cause | `cpu` |
|---|---|---|---|---|---|---|
| Half of the time, up to 0.7 s | Before | 1,575 | 58 | 296 | 230 | 177 |
| | After | 1,047 | 0 | 23 | 41 | 519 |
| | After, final version | 1,121 | 0 | 0 | 51 | 605 |
| 15% of the time, up to 2.5 s | Before | 213 | 8 | 28 | 152 | 25, all receivers |
| | After | 180 | 0 | 17 | 142 | 20, all senders |

Most other drops were `scheduler_unavailable`. The remaining silent senders were still stalled at the drop. The change does not aim at the
number of drops.

### Limits without a measurable queue

A rack's uplink or a packet limit has a queue of under a millisecond in the simulator, so no node states it.

| Evidence | Result |
|---|---|
| The time for which a sender's due bytes wait for its window | 0 at the limited senders in six simulations, and up to 236 ms at healthy ones behind overloaded receivers on real TCP |
| The senders whose pieces the attempts lack last, as `link` | Behind one shared limit on real TCP, a healthy sender was last in all attempts for 1.5 s at a time, and then another. That profile equals a limited sender's |
| The same as `path`, if echoes show no shared queue and the others have as many bytes; from each attempt's last report | 80 `overloaded` seeds: 3.1% undetermined instead of 48.2%, none wrong. A rack of 12 among 48 senders was often missed |
| From its first report that lacks at most half of the pieces | 60 other seeds: 4.0%. But one of 12 receiver overloads on real TCP gave 144 drops such a path |
| Only if that holds in three of four attempts, and no receiver states a queue | None in 37 such runs. 100 other seeds: 7.8%, mostly in farms without an idle receiver for the echoes |
| Those senders then probe a connection without unacknowledged bytes, which can show only that there is no queue (chosen) | 100 further seeds: 0.6%, none wrong. Four missed the goodput, all behind a sender's own link, as three of 80 had before. Six shared limits on real TCP stayed undetermined |

A limit on one sender's data network had no undetermined drop in 19 runs, because its path is known before its statement.

On the receivers' data network, one echo takes up to 0.4 s, and five were needed. Now three late ones decide, and a statement counts between
that receiver's attempts too. The undetermined share was 38% in 10 runs before, and 7% in 12 less crowded runs afterwards; six of those exceeded 5%.
Also starting the comparisons when a transfer ends late gave 18% beside the 38%. That was dropped, because slow links would be probed all the time.
