# A stray id set the boundary of a restart

Found by an independent tester, a model, in three ways. An exclusion took effect 801, 107,000 or 10^12 frames
late, and every frame until then was dropped.

**Cause.** The boundary took the newest id and the readouts' latest ids unchecked, and followed every dropped
id within 1,024, also those of the excluded readout.

**Fix.** The stop and the boundary use one function, `RunBoundaries::find_position`. For a boundary, it
follows dropped ids only without a gap, and at most 0.3 s ahead of the readouts that remain. A single id that
is over 1,024 ahead no longer sets the end of a run, also if it is the newest.

Two first attempts failed in the simulator. Readouts that only overflow have no frame rate and, without descriptors,
no latest piece, so the boundary fell below ids that were already dropped. And a saved frame just after a short
jump was taken for a stray. It now precedes the boundary, unless the readouts have gone back since.

**Cost.** A dropped id beyond the boundary gets an outcome in the next run too. The report of the first run
counts it apart.

**Tests.** `StrayBoundaryTest` and `StrayIdTest.WrongIdsOfTheExcludedReadoutDoNotMoveTheBoundary`.

Seed 1,974 failed because the simulator's checker still required a boundary above every drop within 1,024 ids, which
is this bug: one sender's stray id, dropped in an outage, lay 916 ids ahead. The checker now lets the drop of an id
that only a stray piece has had lie beyond the boundary. It still forbids saving that id in the next run.

**Open.** A real frame can look like a stray one. The checker once exempted such frames; a review by a model found
that weaker, and it now exempts only ids that the detector had not generated. `test_open_run_bound_bugs.py` has an
expected failure for each case:

- The start stays open while the run has a single frame. Settling on it after a timeout would put every real frame
  outside the run if that id is a high stray one.
- A saved first frame before a jump of over 1,024 ids lies below the start, and a saved last one after such a jump
  beyond the end.
- A frame that was saved far ahead of its turn lies beyond the boundary of a restart. Seed 8,403,813 showed this; later
  changes have moved that seed off it.
- If a readout that remains has stalled, the boundary follows it, and ids that the excluded readout has skipped since
  get an outcome in both runs (seed 8,411,015).
