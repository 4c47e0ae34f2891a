# A refused restart stops the run

**Found by:** an independent tester, a model. Release 0.2.0 has the bug too.

**How it showed:** With all receivers drained, `tfb run restart --run-id 10 --first-frame-id 6000` exited with 1 and
"no selected receiver is ready". It had stopped run 9, and did not say so (2 of 2 runs). Without the drain, the restart works.

**Cause, by reading:** The dry run in `ClusterControl::restart_run` omits `check_receivers`, which the start after the stop requires.

**Test:** `test_restart_leaves_a_running_run`.

**Closed in 0.4.0:** see [operator-requests.md](../operator-requests.md). The test is no longer an expected failure.
