# A planned end did not finish if `finish_run` was before a restart's boundary

**Found by:** An independent tester, a model.

**How it showed:** `run restart --include` put its boundary 0.6 s ahead, the readouts declared an earlier last frame, and both runs stayed `stopping`.

**Cause:** A regression of [the rule for declarations](../run-declarations.md). A sender reported the declaration of an earlier run only if the latest run was empty.

**Fix:** It also reports it while the declared run still awaits frames beyond the declared one.

**Test:** `EndDeclarationTest.CountsWhileItsRunAwaitsLaterFramesBeforeTheBoundary`.
