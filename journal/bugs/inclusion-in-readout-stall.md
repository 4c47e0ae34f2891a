# An inclusion during a stall of a readout began in the past

**Found by:** An independent tester, a model.

**How it showed:** With one of two readouts paused, `run restart --include` put its boundary 0.6 s back, and 63 frames
were dropped because the included readout waited for its run.

**Cause:** As in [restart-repeats-skipped-ids](restart-repeats-skipped-ids.md).

**Fix:** The same. If more than half of the readouts stall, [the restart waits](restart-in-readout-stall.md).

**Cost:** None.

**Tests:** `ReadoutStallTest.InclusionBeginsAheadOfTheReadoutThatPublishes`.
