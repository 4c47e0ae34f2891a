# A planned end below a stray frame was refused for good

**Found by:** The simulator, seed 42052734.

**How it showed:** The run had one sender, so its stray piece was a complete frame, 24 ids ahead. `run stop --last-frame-id` with the true last id was refused
because of that saved frame, and the seed repeated the request.

**Cause:** Only a distance of over 1,024 ids made a saved frame a stray.

**Fix:** For an end that the operator states, a single saved frame after a hole is also a stray if the log has assigned a lower id since, and the readouts' latest ids are below it.

**Cost:** None. A stray that is the readouts' very last piece still needs a higher end.

**Tests:** `RestartRequestTest.PlannedEndMayLieBelowAStrayFrameThatTheReadoutsHaveNotReached`, `simulation_stray_of_the_only_sender`.
