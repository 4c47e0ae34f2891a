# Open: an interrupted replay gives its workers no `RunEnd`

**Found by.** An independent tester, a model.

**Symptom.** After Ctrl-C on `tfb replay --data-directory`, its workers got no `RunEnd`, and so did not close their output.

**Cause.** `replay_to_consumers` publishes the complete run table only after the last frame, and handles no signal. By the code, its
timeout skips the table too.

**Fix.** None yet. Try to end the replay's loop on SIGINT and SIGTERM, withdraw the offered frames, and publish the table on every return.

**Tests.** `test_worker_gets_a_run_end_after_sigint_ends_a_replay`, an expected failure. It passes if the replay ends by itself.
