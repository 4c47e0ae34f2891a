# A run's inferred bounds looked like declared ones

**Found by:** The analysis of [what no protocol can decide](../run-bounds.md#what-no-protocol-can-decide).

**How it showed:** After a stray id near the last frame, a final report listed the ids between them as dropped, like those of a declared end.

**Cause:** The log stored a bound, but not its source.

**Fix:** `RunInfo` has `is_start_inferred` and `is_end_inferred`, which the leader sets with the bound. An end is declared if the operator has
given it, or if it equals the one of most readouts' `finish_run`. A restart's boundary is always inferred. The run's descriptor takes both
through a recovery, and an end that the recovery derives from outcomes is inferred.

Marking only the bounds that lie behind a gap was rejected: a stray id can be adjacent, and a real last frame can be outside the run.

**Cost:** Up to 4 bytes in each message or record with a run. Bounds of earlier releases are null.

**Tests:** `BoundsThatNobodyHasDeclaredAreMarkedAsInferred`, `RestartInfersItsBoundaryAndKeepsADeclaredEnd` and `test_ambiguous_run_bounds.py`.
