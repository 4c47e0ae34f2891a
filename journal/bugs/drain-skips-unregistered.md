# `drain` skipped a receiver that had never started

Found by an independent tester, a model. `tfb drain` named two receivers of the cluster file, exited with 0, and
drained only the registered one. The other got frames once it started.

**Cause.** The leader has no record of such a receiver, and refused only if no name matched.

**Fix.** `drain` and `capacity` refuse and name those receivers, and change nothing.

**Cost.** None.

**Test.** `test_change_of_a_receiver_that_never_started_is_refused`.
