# A late piece put an inclusion's boundary below saved frames

**Found by.** A sweep of 6,000 seeds of the simulator's `extents` profile: 6202433.

**Symptom.** A sender was included from frame 159, although frames up to 197 were saved without it. The unsaved frames between them then needed
pieces that this sender had already rejected.

**Cause.** The only remaining readout published many pieces late, and its latest id was 73. A boundary takes a lower latest id as proof that
the readouts have gone back from [stray ids](two-strays-set-boundary.md). The saved ids had too many holes to count by their density.

**Fix.** If over 8 of the last 16 ids are above the latest one, that one is late, and an inclusion begins above the highest recent id near it.

**Cost.** Nine or more strays within 1,024 ids delay an inclusion that follows them at once. An exclusion keeps the former rule: too high a boundary
costs it frames, whereas an inclusion only waits.

**Tests.** `StrayIdTest.LatePieceDoesNotLowerAnInclusionBelowSavedFrames` and `simulation_inclusion_after_a_late_piece`.
