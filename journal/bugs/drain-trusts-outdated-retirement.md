# `drain --wait` calls a receiver empty if a recovery has lost its return from retirement

**Found by:** an independent tester, a model. Release 0.2.0 has it too.

**How it showed:** A retired receiver was started again, saved a frame and was killed. A forced recovery lost its registration and the save,
and the senders lost their data directories. `drain --wait` answered "drained and empty" at once, against OP10 (2 of 2 runs). After its next
start, the receiver delivered the frame, of which it had the only copy. Without the earlier retirement, or while the receiver ran, the command waited.

**Cause:** `summarize_receiver` omitted `add_orphaned_copies` for a retired receiver, so `may_have_unreported_frames` of
[the earlier fix](drain-ignores-orphaned-frames.md) stayed false, although the retirement preceded the loss.

**Fix:** `RecordLoss` sets `is_retirement_uncertain` for each retired receiver, and `drain --wait` waits for such a receiver. Its next
registration clears the flag, and so does `tfb retire`, which now records a repeated retirement in that case. A drain or a capacity change does not.

**Cost:** One field per receiver in the snapshot. After each loss, the operator must repeat a retirement before a drain that selects that receiver can complete.

**Limit:** A snapshot of release 0.2.0 does not show whether a retirement preceded a loss, so its retirements count until the next loss.

**Test:** `test_orphaned_frames.py`: `test_drain_waits_for_a_receiver_whose_return_from_retirement_is_lost` and
`test_repeated_retirement_ends_the_wait_of_a_drain_after_a_recovery`.
