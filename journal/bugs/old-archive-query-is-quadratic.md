# Open: a query of an old archive is quadratic in its short runs

**Found by:** An independent tester, a model, in 3 of 3 runs. It is a regression from the detection of truncated archives of release 0.4.0.

**How it shows:** `run list --data-directory` on such an archive of 495 runs and 2,000 frames takes 1.2 to 2.4 s, against 0.03 s before. The answer is right.

**Cause:** `has_unfinished_run` calls `summarize_run` for each run, which scans every segment that it cannot take from an index.

**Fix:** None.

**Test:** None, because only the time shows it.
