# The Prometheus targets had no jobs

- **Found by:** an independent tester, a model.
- **Symptom:** A job with a `metrics_port` served its metrics, but `/api/v1/targets` lacked it, so no alert on them could fire.
- **Cause:** The targets came from the cluster file alone.
- **Fix:** The API adds the jobs of the cluster's status, at the address that each has registered. It does not fail without the schedulers,
  since a Prometheus that starts then would find no node; it marks the list instead. `tfb config targets` warns that it has no jobs.
- **Cost:** One status request per query of the targets, if a group of jobs has a `metrics_port`.
- **Test:** `test_targets_have_a_job_until_it_leaves`.
