# On slow hosts, the backlog of a majority loss expired (partly open)

**Found by.** Earlier audits and sweeps, by models.

**Symptom.** On 43 small machines, 2 of 14 audits passed. The others had avoidable drops and late outcomes. On one machine
it shows with 96 senders and 280 receivers on one core at 222 Hz, after two replicas are killed for 3 s or paused for 1 s.

**Cause.** The new leader gave a full window to the frames nearest their deadline. Attempts that share a CPU all take the
time of the whole window, so they expired half built, and the next oldest took their place. The receivers waited for the
CPU too, so about 100 attempts were revoked as silent at once, and sent again.

**Fix.** The open attempt that had the least time limits the window, which grows as the backlog gets younger. While there is a
backlog, frames with under about three base durations left are passed over, at most 0.1 s beyond the base duration. Time in which
many senders stall is [no lag of a receiver](cpu-overload-collapse.md).

| Three runs each, 3,778 frames | Avoidable drops | Late outcomes at readouts |
|---|---|---|
| Before | 458, 345, 168 | 224, 159, 90 |
| After | 0, 0, 87 | 0, 0, 39 |

The audits on separate machines were not repeated.

**Failed attempts.** Passing over the frames that do not fit changed nothing, because the later ones filled the window.
Limiting it by the oldest waiting frame did not either: that time grows with each admission. A fixed margin of 0.1 s
dropped 12 frames per outage of 1.62 s on a fast farm, as a tester showed.

**Cost.** The oldest frames of a backlog on a slow farm are not tried.

**Still open.** Saves that come in bursts make the measured rate fall below the offered one for a moment. That can start the
shedding, which cuts back the whole backlog. But the shedding is not the cause in the test, which has a load of 80% and a burst every
200 ms. An attempt that just misses a burst holds its place in the window for another period, so the CPU idles and the backlog
grows, from 240 frames to 284 when the shedding starts. Three changes were tried on 40 combinations of load and burst period,
of which 14 drop frames. None brought any of the 14 to zero:

| Change | Drops in the test's combination, in 5 s |
|---|---|
| None | 154 |
| No shedding at all | 632 |
| A rate without the interval between saves | 141 |
| That, and a window of at least the offered rate | 149 |

**Tests.** `tests/unit/scheduler/assignment/cpu_overload_test.cpp`; `KnownIssueBacklogIsShedIfSavesComeInBursts` is an expected failure.
