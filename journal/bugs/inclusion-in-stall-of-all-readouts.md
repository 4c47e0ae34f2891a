# An inclusion in a stall of all readouts began in the past

**Found by:** an independent tester, a model. Release 0.2.0 has it too.

**How it showed:** All readouts of the run stalled for 1 s, and `run restart --include` came near the end of that. The boundary lay
among the frames of the stall. The included readout had waited for its run, so those frames were dropped.

**Cause:** The leader took the stall for a pause of the detector, in which the next id is the right boundary.

**Fix:** The two look alike only until the readouts resume. If they have been silent for 0.3 s and three frame periods, an
inclusion waits until 2 s after their last piece. It does not end its wait with the first new piece, which is the oldest of the
backlog. It waits only once, so that a detector with bursts cannot postpone it for ever.

**What remains:** A stall of over 1.7 s [cannot be told](stray-sets-boundary.md) from a pause by any wait that ends.

**Cost:** An `--include` in the first 1.7 s of a pause takes up to 1.7 s longer.

**Tests:** `RunBoundaryTest.InclusionBeginsAboveTheFramesOfAStallOfAllReadouts`, and the two tests after it.
