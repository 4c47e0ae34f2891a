# A stray id kept a provisional end too low

**Found by:** an independent tester, a model.

**How it showed:** All senders were cut off for 100 frames and one stray id, and restarted before they returned. The stopped
run's `total` was 100 instead of 200.

**Cause:** A restarted sender considered only the highest stored range of expired pieces, and rejected it as a stray.

**Fix:** It reports the highest stored range that is no stray.

**Cost:** A copy of those ranges, which are stored in at most 4,000 bytes.

**Test:** `ProvisionalStopTest.RestartedSenderReportsItsExpiredPiecesDespiteAStrayId`.
