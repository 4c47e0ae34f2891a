# `tfb abandon` left most frames that needed a dead sender

**Found by:** an independent tester, a model, in 3 of 3 runs. Release 0.4.0 has it too.

**How it showed:** A sender and most receivers were lost and retired. The command abandoned 4 of 36 frames, and said that none waited any longer.
The others showed `waits_for=slot`, took every slot that became free, and then waited for `senders`.

**Cause:** A frame without an owner waited for a slot, whatever its sources. The message ignored the frames that the command had skipped.

**Fix:** Such a frame waits for `senders` or `holders` by the same evidence as one with an owner. The message names a frame that still waits.

**Tests:** `FramesWithoutASlotAreAbandonedIfTheirOnlySourceIsDown` and `AbandonmentReportsTheFramesThatStillWait` of `SavedFrameOwnerTest`.
