# Frames are shed after a data link's repair (open)

**Found by:** An independent tester, a model.

**How it showed:** After cuts of 1.4 to 2.5 s, with frames of 0.3 s, only two attempts were open for 1.3 s beside idle
receivers. In 32 cuts, 119 frames from after the repair were dropped, against 46 in release 0.2.0.

**Cause:** By reading: expired attempts lower the estimated rate, and the [limit by the oldest attempt's remaining
time](bug-backlog-after-majority-loss.md) then prevents the samples that would correct it.

**Fix:** Not attempted.

**Tests:** `KnownIssueFramesAfterTheRepairOfADataLinkAreShed` is an expected failure.
