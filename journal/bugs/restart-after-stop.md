# `run restart --run-id` after a stop started no run

Found by an independent tester, a model, in the first fixes of run control. The new run inherited the end of
the stopping one, or the command was refused.

**Cause.** The client continued every active run.

**Fix.** Only a change of the senders applies before the end. Any other restart waits for it, and then starts
the run.

**Test.** `test_wait_for_a_planned_end_follows_a_continuation`.
