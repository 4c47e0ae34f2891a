# The checker rejected `scheduler_load` drops that a CPU limit forced

- **Found by:** an independent tester, a model.
- **Symptom:** With `limit_cpu` and `capacity_hz` on the schedulers, each such drop was avoidable and a `failover` violation.
- **Cause:** An overload's budget had no `scheduler_unavailable` drops.
- **Fix:** Those with the attribution `scheduler_load` count against the budget if the exceeded CPU limit includes a scheduler.
- **Cost:** None.
- **Test:** `test_only_a_cpu_limit_on_the_schedulers_forces_scheduler_load_drops`.
