# A cancelled move shortened a later handover

**Symptom.** An independent tester, a model, suspected it from the code. The frame could be recorded as
lost after 0.25 s instead of 5 s, before a superseded process had reported it.

**Cause.** `LossMonitor` marks a frame that is assigned to another receiver as having no copy to wait
for, and a cancelled move left that mark.

**Fix.** The cancellation removes it.

**Cost.** None.

**Test.** `copy_policy_test.cpp`: `CancelledMoveDoesNotShortenALaterHandover`.
