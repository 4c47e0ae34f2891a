# Two counters omitted frames after a forced recovery

**Found by:** an independent tester, a model.

**How it showed:** `frames.unknown` of `tfb status` was 0 while the run's report had unknown frames. `tfb_all_runs_frames_total{outcome="saved"}` was
below the number of delivered frames.

**Cause:** The status read only the unknown results of saved frames, and not the unknown outcomes. The total counted `frame_saved` records, and
a released frame is restored as `frame_records_lost`.

**Fix:** The status adds both, like the report. `settle_range` adds its saves to the total, for commands of format 5, so a replay of older ones
gives the same state.

**Tests:** `RestoredRunStatusTest` and `ForkedLogTest.RestoredSavesCountInTheTotalOfAllRuns`.
