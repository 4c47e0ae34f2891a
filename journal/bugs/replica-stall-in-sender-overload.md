# A stall of the replicas early in a sender overload lowers the goodput, and the drops name receivers

**Closed in 0.4.0:** see [drop attribution](../drop-attribution.md). The tests below pass. What follows is the earlier state. It was a regression: release 0.2.0 did not show it.

**Found by:** an independent tester, a model.

**How it showed:** Four senders at 100 Hz had links that carried two thirds of their load, and 12 receivers had unlimited links.
All replicas paused for 0.8 s at second 3, shortly before the first frame would have been shed. For 2 to 3 s after the stall, 10 to
45 frames were saved per second instead of 67. For about 5 s, or until the run's end at second 13, `no_bandwidth` named healthy
receivers. That happened in 4 of 4 runs, and in 0 of 4 with 0.2.0 or without the stall. A stall at second 2 or 6 did not cause it.
With 60 receivers, only the goodput fell.

**Cause:** Steps 1 and 2 rest on traces and on the experiments below. Steps 3 and 4 rest on one simulated trace and on the code.

1. After the stall, the oldest frames of the backlog are near the drop age. The rules for an old backlog (`exceeds_drain_time` and
   `is_too_late_for_backlog` in `FrameAssigner`, since ea0c1d9) then shrink the window, in the simulator from 30 attempts to 5.
2. These few attempts meet no queue, so `AdmissionController::record_sample` clears `has_met_limit`, although the links are as slow
   as before. The farm then counts as carrying the offered rate.
3. Without a known limit, `admit_frames` assigns old frames however little time they have. They use the links and expire.
4. The measured wire time triples meanwhile, from 45 to 135 ms. `exceeds_link_rates` takes that for saturated receiver links, and
   its result holds at a lower load.

**Experiments:** Each changed one thing in a copy of the source. The cluster runs used the tester's case on a busy host, and count
as wrong with over 10 drops that name a receiver. The simulations used the test's scenario with 6 seeds. Their goodput covers 8 s,
of which the stall takes 10%.

| Change | Wrong cluster runs | Saves in second 5 | Simulated goodput |
|---|---|---|---|
| None, except for a trace | 4 of 5 | 12 to 47 | 78 to 87% |
| `has_met_limit` is never cleared | 0 of 4 | 61 to 65 | 84 to 92% |
| Neither rule for an old backlog | 0 of 4 | 65 to 69 | 83 to 88% |
| No larger window for parallel links | 2 of 5 | 10 to 55 | 78 to 80% |
| No samples from expired attempts that began before the stall's end | 1 of 1 | 16 | 78 to 81% |
| Late first reports are no evidence of a receiver's queue | 1 of 1 | 25 | 78 to 87% |
| `test_base_duration` never raises the base | Not run | | 78 to 81% |

With `has_met_limit` kept, no simulation named a receiver. Without the two rules, at least two still did, so the rules are not the
only way to lose the limit. In one cluster trace the base duration also rose from 30 to 170 ms, for a reason that was not examined.

**Why it is not fixed:** Neither effective change is a fix: `has_met_limit` must end with a real limit, and the two rules keep the
attempts of an old backlog from expiring on busy CPUs. The next thing to try is to keep `has_met_limit` while those rules bound the
window. No independent test of such a change was possible any more.

**Later:** Since the rules for an old backlog [use the mean duration](backlog-pinned-at-deadline.md), the simulated goodput is 86 to
91% on 20 seeds, and 2 of them name a receiver. The cluster runs were not repeated.

**A second cause, fixed:** New fields in unrelated messages moved the bug to seed 3, which CI runs. Keeping `has_met_limit` while the
backlog rules bound the window, in three variants, changed no result in 200 simulations each. A trace showed that the limit was never lost.
Instead, the first reports that were due during the stall counted as late, which `check_link_saturation` takes for a queue on the receivers'
links. `AttemptMonitor::record_progress` now omits those samples. Of 100 seeds, these name a receiver:

| Stall | Before | After |
|---|---|---|
| 0.8 s at second 2.5 | 8 | 1 |
| 0.8 s at second 2 | 13 | 9 |
| 0.7 s at second 3 | Not run | 5 |
| 0.8 s at second 6 | Not run | 2 |
| 1 ms at second 2.5 | Not run | 2 |

All remaining ones begin in `exceeds_link_rates`, and were not traced further.

**Tests:** `ReplicaStallTest.StallInASenderOverloadKeepsGoodputAndNamesNoReceiver` has the four seeds that showed both symptoms.
`ReportsThatWaitForAStalledLeaderShowNoQueueOnTheReceiverLinks` has the next nine, among them the two of the former expected failure.
`StallEarlyInASenderOverloadNamesNoHealthyNode` replaces a deterministic expected failure with the stall at second 2. The senders share one uplink.

**Superseded** by [drop attribution](../drop-attribution.md), which also replaced these tests.
