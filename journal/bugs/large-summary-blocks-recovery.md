# A forced recovery never ended with many unreleased frames

**Found by:** an independent tester, a model.

**How it showed:** With 118,000 to 165,000 unreleased frames, the recovery stayed at `surveying`.

**Cause:** A sender's summary was one message. The leader closed the connection above 4 MiB, and asked again.

**Fix:** The leader requests it in [parts](../bounded-messages.md), and uses it only after the last.

**Cost:** One round trip for each 4,096 frames, and a copy of the summary in the sender meanwhile.

**Test:** `LargeRestorationTest.SummaryPlanAndLeaderCopyEachTakeSeveralSteps`.
