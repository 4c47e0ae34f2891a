# An exclusion cancelled a pending run

**Found by:** An independent tester, a model.

**How it showed:** After `run exclude` of a pending run's only sender from the run before it, the pending run never started, without a record.

**Cause:** A regression: a pending run follows later changes of the senders, and was left with none.

**Fix:** It keeps its senders if the change would leave none.

**Test:** `RestartRequestTest.PendingRunKeepsItsLastSenderThroughALaterExclusion`.
