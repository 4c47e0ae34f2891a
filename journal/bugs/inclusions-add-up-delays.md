# Concurrent inclusions added up their delays

**Found by:** an independent tester, a model. Release 0.2.0 has it too.

**How it showed:** Ten `--include` commands at once put the last boundary 6.5 s ahead. An exclusion in that time got that boundary
too, so a dead sender cost 49 frames at 20 Hz.

**Cause:** `RunBoundaries::plan_continuation` added 0.6 s to the latest run's first frame, even if the readouts had not reached it.

**Fix:** It finds the readouts' position in the run that they are in, as a stop does. The boundary is 0.6 s ahead of that, and at
least the previous boundary.

**What remains:** An exclusion within 0.6 s after an inclusion takes effect at that inclusion's boundary. The tester's script now
loses 6 frames. No lower boundary is possible: the inclusion's is committed, senders and readouts may have acted on it, and the runs
of a series have ascending ids. `KnownIssueExclusionJustAfterAnInclusionWaitsForItsBoundary` is expected to fail. Within one run, this is
[fixed](exclusion-waits-for-inclusion.md).

**Cost:** The runs between concurrent commands can be empty.

**Test:** `ConcurrentInclusionTest.CommandsShareTheirDelay`.
