# The HTML report counted a saved stray frame

**Found by:** An independent tester, a model.

**How it showed:** After a stray id that every readout had published, the HTML report had one saved frame more than `tfb
run report`.

**Cause:** The change that counts such frames apart was made only in the run report.

**Fix:** The reader keeps the ids of saves and releases, and counts those within the run's final range.

**Cost:** 16 bytes of memory per frame of the run: 0.5 GB for a day at 357 Hz.

**Tests:** `test_totals_are_those_of_the_run_report`.
