# A restart ignores `--first-frame-id` and reports success

**Found by:** an independent tester, a model. Release 0.2.0 has the bug too.

**How it showed:** Run 2 began at frame 82, without sender-1. `tfb run restart --exclude sender-1 --first-frame-id 5000` printed
"run 2 is already as requested" and exited with 0, but the run still began at frame 82 (2 of 2 runs). The command works if the
sender is still in the run, or with a new `--run-id`.

**Cause, by reading:** `ClusterControl::restart_run` returns the message of its dry run. That `ContinueRunRequest` has no
`first_frame_id`, so `RunPlanner` compares only the senders and the run id.

**Fix:** The command is refused unless the run begins at that frame. Restarting instead was rejected: without a new run id, nothing tells
the request from a late repeat of an earlier one, which must not stop a run.

**Test:** `test_successful_restart_has_the_requested_first_frame_id`.
