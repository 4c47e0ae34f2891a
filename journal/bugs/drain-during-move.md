# `tfb drain --wait` returned during a move

**Symptom.** An independent tester, a model, found it. It reported a receiver as empty, which owned a
frame 1.9 s later.

**Cause.** A receiver's summary did not count the moves that it was the target of.

**Fix.** They count as building frames.

**Cost.** None.

**Test.** `copy_policy_test.cpp`: `TargetOfAMoveIsNotEmpty`.
