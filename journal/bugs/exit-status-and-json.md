# Wrong exit statuses, and text errors with --json

**Found by:** An independent tester, a model.

**How it showed:** `run start --wait` exited with 1 at its timeout, `capacity --hz 0` with 1, and a bad option printed
no JSON. `record` and `replay` had the same faults.

**Cause:** The wait rethrew the last refusal, only the leader checked the capacity, and parse errors bypassed the
commands' error handling.

**Fix:** The timeout exits with 3 and keeps the node names, the client checks the capacity with the leader's function,
and `main` prints parse errors as JSON too. `test_capacity_changes_only_the_selected_receivers` asserted the wrong
status 1, and now asserts 2. `record` and `replay` exit with 3 when a node or a run does not appear in time.

**Cost:** A script that expects 1 from a wait that timed out gets 3.

**Tests:** `test_wait_for_a_dead_sender_ends_as_a_timeout` and `test_bad_option_gives_a_json_error` in
`tests/cluster/operator/test_operator_answers.py`; for `record` and `replay`, the tests whose names end in
`times_out_with_status_3`.
