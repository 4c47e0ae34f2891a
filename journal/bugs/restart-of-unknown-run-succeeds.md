# `run restart` of a run that never existed succeeded

**Found by:** An independent tester, a model.

**How it showed:** A mistyped `--from-run-id` got "run 4711 is already as requested", and the sender of the intended run stayed in it.

**Cause:** An unknown id selects the default partition, and the planner compared the senders before it checked the id.

**Fix:** `check_continued_run` precedes every answer. It accepts an earlier series only for a repetition of the request that started the active run.

**Cost:** None.

**Test:** `RestartRequestTest.RestartOfAnotherRunIsRefusedAlthoughTheActiveOneIsAsRequested`.
