# Replacing a dead sender dropped the frames that waited for it

Found by a model, by reading. `run restart --exclude A --include B` with A dead dropped the waiting frames, and those of the
next 0.6 s.

**Cause.** A run has one boundary and one set of senders. The inclusion needs its boundary ahead, and the exclusion in the past.

**Fix.** If an excluded sender keeps frames from completing, the command starts two runs: one without either sender
at the exclusion's boundary, and the requested one at the inclusion's. The latter gets `--run-id`.

At first, any waiting frame counted. An independent tester, a model, showed that a readout's latency then cost a healthy sender's
pieces. Now the excluded sender must be down, cut off from most receivers, skipping, or responsible for an overdue frame.
Another tester, a model, showed that this missed a data link in the first seconds after its failure. So it also counts if its piece
stalls frames that are older than 0.3 s on two receivers.

**Cost.** In that case, one more run id is used, and 0.6 s of frames have the piece of neither sender.

**Tests.** `RunSeriesTest.ReplacementOf*`, and `test_replacement_of_a_dead_sender_saves_the_frames_that_wait_for_it`.
