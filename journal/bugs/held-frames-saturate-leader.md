# Held frames saturated the leader

**Found by:** An independent tester, a model.

**How it showed:** Eight receivers of 4,096 slots that held each frame for 25 s lost 12 to 26% of the frames at 900 Hz, with dozens of
elections. When one run's workers stalled at 8 kHz, each refusal took so long that a concurrent run dropped frames too.

**Cause:** To find a receiver's few open attempts, each choice of a receiver looked up every frame that it held: in `count_pending_bytes`,
`has_unsaved_frame` and `BalanceWindow::count_frames`. Each change of a view also described and encoded every held frame.

**Fix:** `ReceiverRecord::open_attempts` lists them, and `Transition::set_attempt` is the only writer of an attempt. Large views are sent
[in parts](../view-parts.md).

**Cost:** A new field in the snapshot, which is derived for earlier formats.

**Tests:** `LeaderStepsTest.ChoiceOfAReceiverReadsNoRecordOfAHeldFrame`, `ViewPartsTest.BytesForANewFrameDoNotGrowWithTheHeldFrames`.
