# The default run id could exceed the highest legal one

**Found by:** An independent tester, a model.

**How it showed:** After run 2^64 - 2, a concurrent run got the id 2^64 - 1, which `--run-id` refuses, so it could not be stopped.

**Cause:** `RunCatalog::find_unused_run_id` had no upper limit.

**Fix:** It continues with the lowest unused id, and the leader refuses an id above `kMaxRunId`.

**Cost:** None.

**Test:** `RunCatalogTest.UnusedRunIdWrapsAfterTheHighestLegalOne`.
