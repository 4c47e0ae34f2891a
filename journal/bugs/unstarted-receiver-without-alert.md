# A receiver that had never started raised no alert

**Found by:** An independent tester, a model.

**How it showed:** `status` listed it as down, but `tfb_farm_down_receivers` was 0.

**Cause:** The metric counted only registered receivers.

**Fix:** It also counts those that only the leader's cluster file has, while the active run selects them. The first fix
counted them always, and a second tester showed that no command could then clear the alert.

**Cost:** None.

**Tests:** `test_receiver_that_has_never_started_is_down_in_a_run_that_selects_it`
