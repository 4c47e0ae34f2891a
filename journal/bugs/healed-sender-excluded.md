# A sender whose data link had healed was excluded

**Found by:** An independent tester, a model.

**How it showed:** A sender's data paths were cut for 2.1 s, and another sender died meanwhile. With
`auto_exclude_after_s = 3`, the healthy one was excluded a second after the repair.

**Cause:** The time of a path failure kept growing for a drop age after the last stalled attempt, to bridge the gaps
between attempts. With every frame incomplete, no attempt came that could end it.

**Fix:** The time between two attempts counts only when the second one stalls too.

**Cost:** An exclusion for cut paths can come up to one gap between attempts later.

**Tests:** `ExclusionTest.HealedDataPathsStopCountingWhileADeadSenderPreventsAttempts`.
