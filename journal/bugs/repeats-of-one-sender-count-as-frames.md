# One sender's repeated pieces lowered `live_fraction`

**Found by:** An independent tester, a model.

**How it showed:** One of two senders had been excluded for a while. The other repeated 50 pieces, and the report had 50 `discarded_frames`.

**Cause:** The count was the minimum over the senders that every set had.

**Fix:** The report reads the records in order, and counts a frame when each sender of the set in force has discarded a piece.

**Cost:** None.

**Test:** `ReportTest.AFrameIsDiscardedOnlyIfEachSenderOfTheSetInForceHasDiscardedAPiece`.
