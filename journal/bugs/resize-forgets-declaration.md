# A resize of the piece buffer forgot `finish_run`

**Found by:** An independent tester, a model.

**How it showed:** After the senders restarted with another `buffer_bytes`, `run stop --last-frame-id N --wait` timed out.

**Cause:** The new buffer took over only the unpolled events.

**Fix:** It takes over the declaration too. `finish_run` sets the update flag, so a concurrent call is either in the new buffer or fails.

**Test:** `PieceReplacementTest.LastFrameSurvivesAResize`.
