# A job was retired while its copies awaited a verdict

**Found by:** the simulator: `recovery-jobs` seed 8721209.

**How it showed:** A job claimed its slots after a forced recovery, and was cut off before the verdicts. `retire_after_s` retired it. When it
returned, it wrote the slots to files. In this seed other copies had been delivered, so the files were needless. Without other copies, the
frames would never have reached a worker.

**Cause:** `JobMonitor` looked for last copies only among the frames that the log lists. A claimed copy is not listed, and a superseded
process gets no verdict.

**Fix:** A job whose latest report has a claim may have a last copy, so only an operator retires it.

**Cost:** Such a job's listed frames wait for its return or for `tfb retire`. If no replica has received the report with the claims, the
job is still retired, and its copies become files.

**Tests:** `JobMonitorTest.JobWhoseClaimHasNoVerdictIsNotRetired`, and the seed.
