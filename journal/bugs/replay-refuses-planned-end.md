# `tfb replay --senders` took a run with a planned end for no run

**Found by.** An independent tester, a model.

**Symptom.** It published nothing, and timed out.

**Cause.** It took any run with an end for one that had stopped.

**Fix.** It uses any active run that has a frame id.

**Test.** `test_replay_publishes_into_a_run_with_a_planned_end`.
