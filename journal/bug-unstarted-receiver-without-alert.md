# A receiver that had never started raised no alert

**Found by:** An independent tester, a model.

**How it showed:** `status` listed it as down, but `tfb_farm_down_receivers` was 0.

**Cause:** The metric counted only registered receivers.

**Fix:** It also counts those that only the leader's cluster file has.

**Cost:** None.

**Tests:** `test_receiver_that_has_never_started_counts_as_down`
