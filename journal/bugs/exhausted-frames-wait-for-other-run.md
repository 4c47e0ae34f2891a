# Exhausted frames blocked a run for 30 s because another run had free slots

**Found by.** An independent tester, a model.

**Symptom.** Corrupt frames that filled one run's slots cost it 670 frames beside a healthy run, and 121 alone.

**Cause.** `FrameMover` looked for a usable slot among the receivers of all runs, where the frames could not move.

**Fix.** The possible targets, and the space that exhausted frames leave on them, are computed for each run.

**Cost.** None.

**Tests.** `SavedFrameOwnerTest.FreeSlotsOfAnotherRunDoNotDelayTheFailureOfExhaustedFrames`.
