# An unassigned receiver returned to its run by itself

**Found by:** An independent tester, a model.

**How it showed:** A receiver left run 1 and served run 2, which stopped. At its next start, or a restart of run 1, it got frames of run 1 again.
A new job that both runs selected always joined the first, so a calibration on jobs starved.

**Cause:** One flag, `is_assigned`, stood for the receiver's relation to every run, and run 2's selection cleared it. New receivers tried the partitions by index.

**Fix:** The record lists [the partitions that the receiver has left](../run-declarations.md). A new receiver joins the matching run that started last.

**Cost:** None.

**Tests:** `tests/unit/scheduler/state/receiver_selection_test.cpp`.
