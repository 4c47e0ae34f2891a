# A late sender's journal released the frames of a new run with the same id

**Symptom.** An independent tester, a model, found it. A sender was paused during a forced recovery that lost run 2, and
returned during a new run 2. Ten saved frames counted as reconstructed, and never reached a worker.

**Cause.** The restoration applied the old journal to the new run. Only the
[receivers' knowledge](late-holder-injects-lost-run.md) was compared with the position of a run's start.

**Fix.** The restoration ignores a journal's events of a run that began after them, and a checkpoint that has such a run.

**Cost.** The lost run is not restored, because its id is taken.

**Test.** `restoration_plan_test.cpp`: `ALateSenderChangesNoFrameOfAnotherRunWithTheSameId`.
