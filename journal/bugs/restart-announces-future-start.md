# `run restart --include` cost 0.6 s of frames if the readouts obeyed `first_frame_id`

**Found by:** An independent tester, a model.

**How it showed:** 61 frames at 100 Hz were dropped as `missing_piece`.

**Cause:** A sender of both runs announced the next run at once, with a first frame 0.6 s ahead, while the previous run still needed its pieces.

**Fix:** Until the previous run has stopped, the announcement's `first_frame_id` is the first frame that it still needs from this readout. Either run id is valid
for those pieces. Announcing the previous run with its end was rejected on paper: a readout would stop there until the last outcome had arrived.

**Cost:** `first_frame_id` moves up once.

**Test:** `RunMembershipTest.ReadoutThatStaysIsToldTheFramesThatTheContinuedRunStillNeeds`.
