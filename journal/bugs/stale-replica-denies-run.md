# Without a majority, queries denied a run that exists

**Found by:** An independent tester, a model.

**How it showed:** A replica that had missed a run answered "the ledger has no run 2", with exit status 1 and no
warning.

**Cause:** Only a query that succeeded looked at the majority.

**Fix:** Such an answer says that it may be out of date, and exits with 3.

**Cost:** None.

**Tests:** `test_replica_without_a_majority_does_not_deny_a_run`
