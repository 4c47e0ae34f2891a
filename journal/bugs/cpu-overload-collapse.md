# Far above the CPUs' capacity, few frames were saved (partly open)

**Found by.** Earlier audits and sweeps, by models.

**Symptom.** Such runs saved 2 to 28% of the frames, with repeated elections, late outcomes and drops that named
healthy senders.

**Causes and fixes.**

| Cause | Fix |
|---|---|
| The leader waited 30 to 45 ms for a CPU and was replaced. Its successor stalled under the senders' repeated reports. | `StallMeter`: a replica announces an estimate from its own stalls. Followers that stall too wait that much longer. |
| Each such stall counted as an outage, which discarded the samples of all open attempts, so the window never shrank. | Only a stall beyond the sender timeout does. |
| Attempts that share a CPU end together, so the window was overrun before the first sample. | While over a quarter of the statuses are overdue, it stays near its recent mean. |
| Receivers in the run queue looked silent, and their retries added load. | That time does not count as lag, for up to the allowance. |
| Each stall of the leader above 0.2 s began a new wait of 30 ms for queued reports, so no frame expired. | The parts of an interrupted wait add up. Cutting it to 5 ms after any second stall was too short for the reports of a long first one. |
| A sender passed an outcome on only after a stall of up to 0.8 s. | Shedding leaves time for the stalls seen at recent saves. |

240 senders, 200 receivers, 4 KiB pieces, 357 Hz for 16 s, with all nodes on one core for 11 s of it. Three runs each, on a
machine with other jobs:

| | Elections | Late outcomes at readouts | Saved of 5,715 | Avoidable drops |
|---|---|---|---|---|
| Before | 14, 31, 9 | 1,209, 766, 581 | 2,277, 1,428, 2,368 | 1,016, 687, 378 |
| After | 0, 1, 0 | 1, 1, 5 | 2,360, 2,381, 2,005 | 0, 0, 99 |

`production.toml` without events on four cores, 12 s, saved 95 of 4,286 frames with 87 elections and 967 late outcomes. Before
the corrections below, two runs saved 1,079 and 1,242 without an election, with 34 and 9 late outcomes. A longer election timeout
alone ended the elections on one core, and left 353 late outcomes (one run).

**Failed attempts.**

- A window with 0.3 of the allowance made the controller take the queue for the base duration.
- Followers first waited for any stalling leader, and each of its stalls restarted its timers. A tester showed frames without
  an outcome for 9.6 s. A follower that does not stall now takes over, and a leader's usual stalls restart no timer.
- Those stalls were then recorded as the senders' silence, as another tester showed. That timeout now grows by them.
- The excuse of silent receivers first had no bound, so one stalling sender of three hid a dead receiver.

**Cost.** A leader that has been stalling, like its followers, and then fails silently is replaced after up to 0.2 s. While
senders stall, a silent receiver's retry comes up to 0.4 s later. Consensus messages have one more field.

**Still open.** The attempts that a sudden overload finds open can expire at the drop age, and a sender that stalls for over
0.3 s then reports that late. No fix is possible for the first such stalls: the leader cannot know of a stall that is yet to come, and
a process that does not run reports nothing. A wider margin for all frames would drop those of a tolerated outage. The drops name the senders that waited longest for a CPU, also in a run in which only the receivers
were confined.

A paused receiver's frames got no retry while every replica kept stalling. [That is fixed](no-retry-between-replica-stalls.md).

**Tests.** `tests/unit/consensus/cpu_shortage_test.cpp`, `tests/unit/scheduler/assignment/cpu_overload_test.cpp`, and
`LeaderThatKeepsStallingStillDropsAFrameInTime` and `LeaderWithRepeatedLongStallsDropsAFrameInTime`. `KnownIssueOutcomesAreLateIfSendersStallLongerThanTheDropMargin` is an
expected failure.
