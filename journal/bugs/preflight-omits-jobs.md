# `config check` crashed on a group of jobs, and the checks counted no job

- **Found by:** an independent tester, a model.
- **Symptom:** The manual's job group ended `config check` with SIGFPE. `host check` passed a listen backlog of 128 for 1,400 jobs, and jobs
  got no `uplink` or `durability` warning. The HTML report added up the slots of all jobs that had ever run.
- **Cause:** The checks iterate over a group's names, and a group of jobs has none.
- **Fix:** `expand_job_groups` gives the group `job_count` placeholder names before any check runs, so that no check needs a case for jobs.
  The report uses the most slots that existed at once.
- **Cost:** None.
- **Test:** `JobsGetTheFindingsOfAsManyListedReceivers`, `JobsCountAsPeers`, `test_manual_examples.py`,
  `test_jobs_that_have_left_have_no_slots`.
