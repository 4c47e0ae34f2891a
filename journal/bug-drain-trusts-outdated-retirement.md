# `drain --wait` calls a receiver empty if a recovery has lost its return from retirement (open)

**Found by:** an independent tester, a model. Release 0.2.0 has it too.

**How it showed:** A retired receiver was started again, saved a frame and was killed. A forced recovery lost its registration and the save,
and the senders lost their data directories. `drain --wait` answered "drained and empty" at once, against OP10 (2 of 2 runs). After its next
start, the receiver delivered the frame, of which it had the only copy. Without the earlier retirement, or while the receiver ran, the command waited.

**Cause:** `summarize_receiver` omits `add_orphaned_copies` for a retired receiver, so `may_have_unreported_frames` of
[the earlier fix](bug-drain-ignores-orphaned-frames.md) stays false, although the retirement precedes the loss.

**Fix:** Not attempted, because no small change is safe. Counting every retired receiver would block its drain for good after any loss,
and retirement is the operator's only way to end that wait. Counting only those retired before the latest loss needs the position of each
retirement in the replicated state, which changes the snapshot format, and `tfb retire` would have to record a repeated one.

**Test:** `test_drain_waits_for_a_receiver_whose_return_from_retirement_is_lost`, a strict expected failure.
