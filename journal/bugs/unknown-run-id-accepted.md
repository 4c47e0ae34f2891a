# Two commands accept a run id that was never used

**Found by:** an independent tester, a model. Release 0.2.0 has the bug too.

**How it showed:** With `--run-id 999`, `tfb abandon` printed "no selected frame waits any longer", `tfb ledger export` printed nothing,
and both exited with 0. `tfb frames` and `tfb run report` exit with 1, the documented status for "not found".

**Cause, by reading:** The planner of `AbandonRequest` uses the id only as a filter. The code of the export was not read.

**Test:** `test_unknown_run_id_is_not_found`.

**Closed in 0.4.0:** see [operator-requests.md](../operator-requests.md). The test is no longer an expected failure.
