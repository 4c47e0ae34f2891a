# A run listed an inherited frame with its own senders, and without its bytes

**Found by:** The [history check](../history-check-0.4.md), seed 50307552 of the profile `runs`, and an independent tester, a model.

**How it showed:** A stray frame was saved without an excluded sender. `run restart --include` continued the run, whose report listed that frame with all senders.
The worker had the right pieces.

**Cause:** A change of the senders within a run gives a saved frame a span of its own, but a continuation did not.

**Fix:** The next run starts with those spans. Its report adds the frames' sizes from the earlier run's records, and ignores the senders of a span beyond its end.

**Cost:** The frame's bytes are in both reports; the earlier one has it as `saved_beyond_end`. A run that release 0.4.0 has continued keeps its recorded sets.

**Tests:** `RestartRequestTest.InheritedFrameKeepsItsSenders`, `ReportTest.AnInheritedFrameHasItsBytesInTheRunThatHasItsId`,
`ReportTest.SenderOfAnInheritedFrameBeyondTheEndIsNoSenderOfTheRun`, `simulation_senders_of_an_inherited_frame`.
