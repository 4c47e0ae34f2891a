# The HTML report counted the receivers of other runs

**Found by:** An independent tester, a model.

**How it showed:** With 6 of 8 receivers in a concurrent run, a balanced run showed +240% and -80%, and an occupancy of 25% while all its slots were full.

**Cause:** The report took every registered receiver for the run's. The export also lacked the run's selection.

**Fix:** A running `run_changed` is exported with `receiver_selection`. The report follows it and `assigned_run_id`, and divides by the slots that the run has
at each time.

**Limit:** After a `run restart --first-frame-id`, an unassigned receiver that serves no other run counts again, because no record links the two runs.

**Test:** `test_concurrent_runs_count_only_their_own_receivers`.
