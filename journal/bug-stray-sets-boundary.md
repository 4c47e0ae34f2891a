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

**Open.** Seeds 8,403,813 and 8,411,015 still put a boundary below an id that has an outcome. In the first, the pieces
are published far out of order, so a saved frame looks like a stray that the readouts have left. The second was not analysed.
