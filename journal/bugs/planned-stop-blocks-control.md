# A planned stop disabled run control

Found by an independent tester, a model. After `run stop --last-frame-id` with a distant id, no command ended
the run sooner, and a dead sender could not be excluded.

**Cause.** The stop, the continuation and the automatic exclusion all required the state `running`.

**Fix.** An end can be lowered. A run that has not reached its end can be continued, and the next run inherits
the end in the same command. An end cannot rise, because the senders have discarded the pieces beyond it.

**Cost.** None.

**Tests.** `PlannedStopTest.EndCanOnlyBeLowered` and `ContinuationsKeepTheEnd`.
