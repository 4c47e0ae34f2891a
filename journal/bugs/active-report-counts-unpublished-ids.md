# The report of an active run counts unpublished ids as pending

**Closed in 0.4.0:** see [the run bounds](../run-bounds.md).
Tested by `ActiveRunCountsNoIdsBelowAnOpenStart` and `ActiveRunCountsNoIdsOfAJumpBeforeTheirDrop`. What follows is the earlier state.

**Found by:** an independent tester, a model.

**How it showed:** All readouts published the stray id 1,000,000 once. Until the stop, `tfb run report` had a `total` of 1,000,001 for
302 frames, 999,702 `pending` and a `live_fraction` of 0.0003 (2 of 2 runs). The manual leaves a stray id out of `total`. While a run's
start is open, the report likewise counts every id from 0. The final report is right in both cases.

**Cause:** `make_run_account` takes the highest saved id for the end of a run that has none, and an open start's 0 for its first id.

**Fix:** Above over 1,024 ids without an outcome, only adjacent saved ids extend a run that has no end. The others are in `saved_beyond_end`.

**Cost:** Real ids that are over 1,024 apart are in `saved_beyond_end` too, until the ids below them are dropped.

**Open:** The ids below a stray that is at most 1,024 ahead, or below two adjacent strays, are still `pending`. So are those below an
open start: neither the ledger nor the status says that a start is open.

**Test:** `report_test.cpp`: `ActiveRunCountsNoIdsBelowASavedStrayAsPending`.
