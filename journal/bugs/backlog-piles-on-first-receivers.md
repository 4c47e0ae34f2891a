# The first receivers to reconnect took an outage's backlog (partly open)

**Found by:** An independent tester, a model.

**How it showed:** After all schedulers were cut off for 2 s, two of 40 receivers took 92 frames within 40 ms. Release 0.2.0 exceeds the
bound too, by less.

**Cause:** A new leader awaited the receivers for only 30 ms, but they reconnect over about 1 s. The turns of the others were forfeited.

**Fix:** While under half of the receivers are trusted, for at most the outage's length or 1.2 s, frames are assigned at twice the
offered rate, oldest first. So the backlog shrinks, and the receivers that arrive share it. A frame that has time for only an attempt and a
retry does not wait.

| Worst deviation in each run | Before, by the tester | After |
|---|---|---|
| 40 receivers with 64 slots, 60 Hz, a partition of 2 s | 60, 36, 36% | 5, 7, 16, 17, 19% |
| The same farm, three restarts of 1 s | Not run | 6%, no drop |
| 100 receivers with 6 slots, 45 Hz, a partition of 2 s | 16, 9, 6, 7% | 7% |
| The same farm at 36 Hz, three restarts of 1.2 s | 11% | 3%, no drop |

**Rejected:** Waiting for the farm would add up to 1 s to the outage, and drop frames. Making the first receivers repay their lead only moves the
deviation to the windows that begin after the backlog.

**Failed attempt:** The pacing first applied also with no trusted receiver. Each paced frame then began the wait for credit again, and the
highest latency of simulator seed 381 rose from 0.42 to 0.97 s.

**Cost:** After such an outage, the backlog's younger frames are saved later, though at a lower age than its oldest.

**Open:** If the backlog is at the drop age, its oldest frames go to whichever receivers are connected, also if that is one. The only
other outcome for them is a drop, so this is not changed. The pacing also needs a new term, so by reading it does not cover a leader
that keeps its term while it is cut off from all nodes. That case was not run.

**Tests:** `tests/unit/scheduler/assignment/reconnecting_farm_test.cpp`. `KnownIssueFirstReceiversTakeTheFramesThatCannotWait` is an expected failure.
