# Open: a readout is told `outside_run` for a frame that the run then gets

**Found by:** an independent tester, a model.

**How it shows:** Senders return one by one after a stop without them. The first ones report `outside_run` for ids that the final
report has as `missing_piece`. Either way, the frame is dropped.

**Cause:** A sender discards the pieces beyond the provisional end as soon as it learns of the stop, and the end moves only when
most senders have returned.

**Not fixed:** No attempt was made. Keeping the pieces until the end is final would delay their outcomes without a limit.

**Test**, expected to fail: `KnownIssuePieceThatTheEndLaterCoversIsReportedOutsideTheRun`.
