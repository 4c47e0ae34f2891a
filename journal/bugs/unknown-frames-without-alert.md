# Frames that a recovery recorded as unknown raised no alert

**Symptom.** An independent tester, a model, found it. After a forced recovery, the report had about 2,500 `unknown` frames,
but `TfbFramesNotReconstructed` never fired.

**Cause.** Since the [alert covers all runs](loss-without-alert.md), it reads a total that `frame_records_lost` did not raise.

**Fix.** Every frame of such a record counts there, with either outcome, as in the run report.

**Cost.** None.

**Test.** `orphaned_backups_test.cpp`: `FramesWithLostRecordsCountAsUnknownForTheAlert`.
