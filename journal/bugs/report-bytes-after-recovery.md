# After a forced recovery, a report's `bytes` were too low

**Found by:** The [history check](../history-check-0.4.md), and again an independent tester, a model.

**How it showed:** A final report had 4.1 MB for 7.2 MB, without a mark.

**Cause:** `frame_records_lost` has no size, and the report added the others.

**Fix:** Such a sum is null, and `min_bytes` has the known part. The sizes cannot be restored: a sender's summary keeps ranges of released frames, and
a size for each would make it grow with the run.

**Cost:** A member of `bytes` can be null.

**Test:** `ReportTest.BytesAreNullIfARecoveryHasLostTheSizeOfAFrame`.
