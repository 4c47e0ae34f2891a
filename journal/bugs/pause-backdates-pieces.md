# A sender's pause could age the pieces that were published during it

**Found by:** `test_frame_is_built_from_pieces_of_senders_that_are_never_up_together`, which failed once in repeated
runs.

**How it showed:** After a pause of 1.4 s, 30 frames were dropped at an age of 0.6 to 0.85 s.

**Cause:** The sender was stopped after it had read the clock, and before it polled its buffer. It then limited each
piece's publication time to that old reading. This follows from the record and the code; the pause's exact position was
not observed.

**Fix:** The publication time stands. The buffer already limits it to a fresh reading of the clock.

**Cost:** None.

**Tests:** `SenderTest.PieceThatWasPublishedAfterTheCallersTimeKeepsItsDeadline`
