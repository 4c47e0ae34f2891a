# A signal did not end Python's `wait_for_events`

**Found by.** An independent tester, a model.

**Symptom.** A loop with a handler that sets a flag never ended between runs.

**Cause.** The wait repeats short native waits, also one that a signal had ended.

**Fix.** A native wait that fails before its timeout ends the call.

**Test.** `test_signal_ends_the_wait_for_events`.
