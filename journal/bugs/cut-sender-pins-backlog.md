# After a sender's outage, the backlog stayed at its deadline and every frame was dropped

It was a regression: release 0.2.0 resumes. The fix in
[bug-backlog-pinned-at-deadline.md](backlog-pinned-at-deadline.md) was incomplete; the build before it failed too.

**Found by:** an independent tester, a model.

**How it showed:** 3 senders fed 12 receivers at 357 Hz, and a `delay` event slowed the receivers' packets during the run. After an outage of
2.5 s, no frame was saved until the run ended, 8.5 s later. The drops were `transfer_timeout`, and named healthy senders.

| Outage | Delay in each direction | Runs that never resumed |
|---|---|---|
| All senders pause | 60 ms | 4 of 4 |
| One sender is killed and restarted | 60 ms | 2 of 2 |
| The same, for 5 s | 30 ms | 1 of 1 |
| One sender is partitioned from the receivers | 30 ms | 2 of 2 |

Nothing was dropped without the outage, or with a pause of 1 s. With a delay of 10 ms, building resumed.

**Cause:** An attempt stalls on the absent sender, so `SenderMonitor` lists that sender as cut. `FrameAssigner::assign_frames` then
sets `backlog_duration_` to 0, and frames are assigned with only the base duration and its margins left. They expire before their
receivers report. Only a save or a progress report ends the cut, so the state lasts.

**Fix:** `FrameAssigner` keeps the duration from before the cut. That duration may be too short, and attempts give no samples during a cut.
So if a sender is cut, no frame has been saved for the drop age and no attempt has stalled for the allowance,
young frames go first, as they already did in an overload.
Their attempts have the time for a report or a save, which ends the cut.

**Failed attempts:** Passing over the old frames even if no young one waits failed `SenderWithoutDataPathsIsExcludedIfFramesComeInBursts`.
Passing over them while stalls still confirm the cut shed 4 frames in `FramesAfterTheRepairOfADataLinkAreSaved`.

**Cost:** After a cut that outlasts the drop age, frames with less than the allowance left wait until the cut ends, and may expire.

**Tests:** `SenderOutageBacklogTest.BacklogDrainsAfterAStalledAttempt` dropped all 600 later frames before the fix.
`BacklogDrainsIfTheLatencyRisesDuringTheCut` covers an outdated duration.
