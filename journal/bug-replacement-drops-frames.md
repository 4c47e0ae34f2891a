# Replacing a dead sender dropped the frames that waited for it

Found by a model, by reading. `run restart --exclude A --include B` with A dead dropped the waiting frames, and those of the
next 0.6 s.

**Cause.** A run has one boundary and one set of senders. The inclusion needs its boundary ahead, and the exclusion in the past.

**Fix.** If an excluded sender is down or skips, or frames are waiting, the command starts two runs: one without either sender
at the exclusion's boundary, and the requested one at the inclusion's. The latter gets `--run-id`.

**Cost.** In that case, one more run id is used, and 0.6 s of frames have the piece of neither sender.

**Tests.** `RunSeriesTest.ReplacementOf*`, and `test_replacement_of_a_dead_sender_saves_the_frames_that_wait_for_it`.
