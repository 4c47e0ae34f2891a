# After a long outage, the backlog stayed at its deadline

**Found by:** An independent tester, a model.

**How it showed:** The receivers' delay rose by 5 ms during a run at 357 Hz. Then the schedulers, the senders or one readout paused
for 2.5 s. Until the run ended, frames were assigned just before their deadline, and 85% or more were dropped. It is a regression:
release 0.2.0 passed 3 of 3 runs.

**Cause:** The [rules for an old backlog](backlog-after-majority-loss.md) took the least window, and the time that a frame must
have left, from the base duration. That is the least mean that attempts have had. Once they need more than the base and its margin,
the window carries less than the offered rate, so the backlog never gets younger. Short expiries show no queue, so nothing corrected it.

**Fix:** `FrameAssigner` uses the mean duration from before the backlog. During a backlog the mean includes the backlog's own queue,
and following it would pass over ever more frames. So it is taken again only when a frame that has waited for the window, or a later
one, is dropped. Expiries raise the mean, so this also corrects a duration that changed during the outage. The base duration still
applies while the leader sheds frames. It also applied while a sender was cut, which was [a bug](cut-sender-pins-backlog.md).

**Failed attempts:**

| Change | Result |
|---|---|
| One more margin for each lost frame | Too slow: after a rise from 5 to 150 ms, 157 frames were lost instead of 52. |
| The mean only after a loss | After a rise from 300 to 450 ms, 400 frames were lost instead of 108. |
| A raised duration while shedding | `SheddingLeavesTimeForTheStallsOfTheSenders` failed. |
| The mean while a sender is cut | `CutMinorityIsExcludedAlthoughEveryAttemptStallsEarly` failed. |

**Results:** The tester's case dropped 5,456 frames before and 303 after, all from the outage. On new simulator seeds from 77,100,000:

| Profile | Seeds | Failed before | Failed after | Saved before | Saved after |
|---|---|---|---|---|---|
| Default | 1,500 | 0 | 0 | 322,526 | 322,581 |
| `real-size` | 600 | 4 | 3 of those | 207,220 | 207,219 |
| `overloaded` | 150 | 5 | The same 5 | 260,897 | 260,949 |

**Cost:** A backlog passes over frames with less than the earlier mean and two margins left, which is more than the base duration gave.

**[Fixed since](cut-sender-pins-backlog.md),** as `BacklogDrainsIfTheLatencyRisesDuringTheCut` shows for a rise to 250 ms: If attempts become hundreds of ms slower during the outage itself, their expiries look like an overload. In the test's
fixture, with a rise from 5 to 350 ms and the second change of the table, 345 of the next 600 frames were lost. The final code was not
measured in that case.

**Test:** `LatencyIncreaseTest.BacklogUpToTheDropAgeDrains`. All six pairs of latencies fail without the fix.
