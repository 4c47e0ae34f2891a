# `run stop --wait` returned at an exclusion

Found by an independent tester, a model, in the first fixes of run control. The run was continued before its
planned end, and the command exited with 0.

**Cause.** The client took any other run id for the end of its run.

**Fix.** It follows a run that has inherited the end.

**Test.** `test_wait_for_a_planned_end_follows_a_continuation`.
