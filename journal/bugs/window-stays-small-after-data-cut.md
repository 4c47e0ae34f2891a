# Frames were shed after a data link's repair

**Found by:** An independent tester, a model.

**How it showed:** After cuts of 1.4 to 2.5 s, with frames of 0.3 s, only two attempts were open for 1.3 s beside idle
receivers. In 32 cuts, 119 frames from after the repair were dropped, against 46 in release 0.2.0.

**Cause:** Attempts that had waited for the cut sender counted as samples of an overload, whether they expired or were saved
later. The [limit by the oldest attempt's remaining time](backlog-after-majority-loss.md) then allowed 13% more attempts,
which it rounded down, so a small window shrank further.

**Fix:** A sender is cut if it has stalled an attempt and then delivered nothing to any receiver for a quarter of the drop
age; an overloaded link always serves some attempt. Attempts that wait for it give no sample, and the time counts as an outage.
Without a queue, the limit is rounded up. No frame from after the repair was then dropped in 8 cuts of 1.8 s.

**Failed attempts:** Ignoring only the expiries during the cut changed nothing, because as many follow the repair. Ignoring
those too left 10 late drops in 4 cuts: attempts had piled up on the few receivers that were not in backoff, and their saves
looked like a queue. Rounding up also with a queue admitted frames too late on overloaded CPUs.

**Cost:** During a cut, the window stays as it was, so the other senders keep sending frames that expire.

**Tests:** `FramesAfterTheRepairOfADataLinkAreSaved` and `SmallWindowGrowsWhileTheBacklogIsOld`.
