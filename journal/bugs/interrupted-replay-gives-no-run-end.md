# An interrupted replay gave its workers no `RunEnd`

**Found by.** An independent tester, a model.

**Symptom.** After Ctrl-C on `tfb replay --data-directory`, its workers got no `RunEnd`, and so did not close their output.

**Cause.** `replay_to_consumers` publishes the complete run table only after the last frame, and handles no signal. By the code, its
timeout skips the table too.

**Fix.** SIGINT, SIGTERM and SIGHUP end the loop. On every return, also after the timeout, the replay withdraws its offers and publishes the
table. It then ends by the same signal, so its exit status is unchanged.

**Tests.** `test_interrupted_replay.py`.
