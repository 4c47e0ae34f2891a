# A query waited 70 s for a frozen `tfb api`

**Found by:** An independent tester, a model.

**How it showed:** With two URLs and the first server paused, `get_status(timeout=1)` took 70 s.

**Cause:** The client read `timeout` only from the body of a command.

**Fix:** While another URL is untried, a query waits for its `timeout` and the margin of 10 s. The last URL and all repetitions keep 70 s, because
`timeout` does not limit the reading of a long ledger.

**Cost:** A query that needs over 15 s starts again at each further URL.

**Test:** `test_query_leaves_a_silent_server_after_its_timeout`.
