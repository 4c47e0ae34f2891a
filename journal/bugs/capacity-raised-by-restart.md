# A receiver that restarted with a higher capacity got no frames

**Found by.** An independent tester, a model.

**Symptom.** After `capacity_hz` was corrected from 0.01 to 20 in the cluster file, the restarted receiver got none of
1,920 frames.

**Cause.** Its next turn stayed one stride of the old capacity ahead. Only `tfb capacity` moved it.

**Fix.** Both changes go through `Transition::set_capacity`.

**Cost.** None. An old log replays to the same decisions, because each assignment carries its turn.

**Tests.** `StaleEstimateTest.ARestartWithAHigherCapacityEndsTheOldStride`.
