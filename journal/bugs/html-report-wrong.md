# The HTML report was wrong after a restart, a capacity change or an archive

**Found by:** An independent tester, a model.

**How it showed:** After `run restart` it showed Saved 0 and Pending -1, or no events. Its balance ignored `tfb
capacity`, its drops included ids outside the run, and after an archive it failed.

**Cause:** The reader took every `run_changed` record for a start or for its own run's stop, and read capacities only
from registrations, as of the end of the export.

**Fix:** Only a `running` record starts a run, and only the run's own record stops it. Shares follow the capacities at
each save. Drops are clipped to the run, and lost records count as unknown. Without the registrations, balance and slot
occupancy are shown as unknown.

**Cost:** None.

**Tests:** `tests/checker/test_html_report_of_run_series.py`.
