# The fetch of a large frame waited 24 s for a dead holder

**Found by:** An independent tester, a model.

**How it showed:** A lead from reading the code, confirmed by the unit test.

**Cause:** The stall timeout allows for the time in which the source reads its file, also if that source is down.

**Fix:** Only a source that is up gets that time.

**Cost:** None.

**Tests:** `FetchOfALargeFrameDoesNotWaitForTheDiskOfADeadHolder` in
`tests/unit/scheduler/copies/backup_rules_test.cpp`.
