# `run stop --wait` does not wait for a continued run

**Found by:** an independent tester, a model. Release 0.2.0 has the bug too.

**How it showed:** Just after `tfb run restart --include`, `tfb run stop --run-id 2 --wait` printed "run 2 is not active" and exited with 0
in 0.06 s. Run 2 was still `stopping`, and 53 of its frames had no outcome. Without the restart, it waits.

**Cause, by reading:** `RunPlanner` answers a stop of an earlier run with a message, even if that run is in `stopping_runs`, and
`ClusterControl::stop_run` returns at any message.

**Test:** `test_stop_waits_for_the_outcomes_of_a_continued_run`.

**Closed in 0.4.0:** see [operator-requests.md](../operator-requests.md). The test is no longer an expected failure.
