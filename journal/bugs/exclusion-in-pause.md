# A short omission before a pause excluded a sender

**Found by:** an independent tester, a model.

**How it showed:** with `auto_exclude_after_s = 1`, a readout that omitted the last 0.2 s before a pause was excluded 0.8 s into the
pause. By reading, it needs a setting below 1.7 s.

**Cause:** `ExclusionMonitor::update_failures` counted the age of the oldest overdue frame, which grows during a pause.

**Fix:** The failure counts for at most the time from the first omitted frame to the newest. The first one's time is kept
until the sender delivers again, so a dead sender is also excluded if its frames are more than a drop age apart.

**Cost:** An exclusion that would have fallen into a pause comes with the first frames after it.

**Test:** `ExclusionTest.ShortOmissionBeforeAPauseExcludesNobody`.
