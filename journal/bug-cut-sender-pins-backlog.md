# After a sender's outage, the backlog stays at its deadline and every frame is dropped

**Open.** It is a regression: release 0.2.0 resumes. The fix in
[bug-backlog-pinned-at-deadline.md](bug-backlog-pinned-at-deadline.md) is incomplete; the build before it fails too.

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

**Fix:** Not attempted.

**Test:** `SenderOutageBacklogTest.KnownIssueBacklogStaysAtItsDeadlineAfterAStalledAttempt` is a deterministic expected failure: all 600
later frames are dropped. `BacklogDrainsIfNoAttemptHasStalled` has the same outage without a stalled attempt, and drops none of them.
