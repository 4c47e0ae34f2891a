# A restart takes an open start for `--first-frame-id 0`

**Found by:** an independent tester, a model. Release 0.2.0 has the bug too.

**How it showed:** After `tfb run start` without `--first-frame-id`, and before the first frame,
`tfb run restart --run-id 1 --first-frame-id 0` exited with 0 and "run 1 is already as requested". The readouts began at frame 100.
The final report had `first_frame_id` 100 and no drop. A run that was started with `--first-frame-id 0` reports ids 0 to 99 as dropped.

**Cause, by reading:** `ClusterControl::restart_run` compares the option with `RunInfo::first_frame_id`, which reads 0 while the start
is open. This is a remainder of [the ignored first frame id](restart-ignores-first-frame-id.md).

**Test:** `test_successful_restart_at_frame_0_leaves_no_open_start`.

**Closed in 0.4.0:** see [operator-requests.md](../operator-requests.md). The test is no longer an expected failure.
