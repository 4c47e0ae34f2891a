# Open: concurrent inclusions add up their delays

**Found by:** an independent tester, a model. Release 0.2.0 has it too.

**How it shows:** Ten `--include` commands at once put the last boundary 6.5 s ahead. An exclusion in that time gets that boundary
too, so a dead sender cost 49 frames at 20 Hz. One command with a pattern is not affected.

**Cause:** `RunBoundaries::plan_continuation` adds 0.6 s to the latest run's first frame, even if the readouts have not reached it.

**Not fixed:** No attempt was made. The boundary could be the higher of that frame and the readouts' position plus 0.6 s.

**Test**, expected to fail: `KnownIssueConcurrentInclusionsAddUpTheirDelays`.
