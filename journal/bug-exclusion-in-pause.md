# A short omission before a pause excludes a sender (open)

**Found by:** an independent tester, a model.

**How it showed:** with `auto_exclude_after_s = 1`, a readout that omitted the last 0.2 s before a pause was excluded 0.8 s into the
pause. By reading, it needs a setting below 1.7 s.

**Cause:** `ExclusionMonitor::update_failures` counts the age of the oldest overdue frame, which grows during a pause.

**Fix:** not attempted. Counting only the span of the omitted frames would never exclude a dead sender whose frames are more than a drop
age apart.

**Test:** `ExclusionTest.KnownIssueShortOmissionBeforeAPauseExcludesTheSender`, an expected failure.
