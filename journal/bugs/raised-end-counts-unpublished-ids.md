# A raised end counts ids that no readout has published

**Closed in 0.4.0:** a [late frame](../copy-claims.md) raises no end.
Tested by `LateFrameChangesNeitherTheEndOfAStoppedRunNorTheIdsBelowIt`. What follows is the earlier state.

**Found by:** an independent tester, a model. Release 0.2.0 was not run.

**How it showed:** The replicas were restored from copies in which the run's start was still open, and a recovery was forced.
The run, with 40 frames from id 10^9, was stopped before a receiver with saved frames returned. The report then had over 10^9
`unknown` frames. A late receiver with a saved stray has the same effect in a run with a known start. Only the counts are wrong.

**Cause:** `Transition::raise_presumed_end` settles every id between the presumed end and the late frame as `unknown`. A start
that was never settled stays 0, and the gap has no limit.

**Fixes rejected:**

- A limit of 1,024 ids on the gap, tried. A late frame 2,000 ids above the presumed end then had no outcome. That is under 6 s at
  357 Hz, so the report would omit real frames. The state has no time or rate for the lost decisions to give a better limit.
- Moving the start, not tried. The state does not record that the start of a stopped run was open, unless its end is provisional.
  `RunEndChanged` has no start, and a further late receiver would have to lower it again. This changes stored formats, and does
  not cover strays.
