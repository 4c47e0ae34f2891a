# Ids that an excluded readout had published too early stayed dropped

**Found by:** An independent tester's case from release 0.3.0, which [sender sets](../sender-sets.md#what-the-same-run-id-costs) made fail again.

**How it showed:** One readout's counter advanced by 100 per frame. After its exclusion, every hundredth frame was still dropped: 36 of 3,567.

**Cause:** The leader dropped each such id 1.7 s after its only piece, and an outcome is final within a run.

**Fix:** If a minority of the readouts has jumped over the others' present id and stays ahead, `DiscardEarlyPieces` discards their pieces as `outside_run`, which says
nothing about the frame. The frame gets its outcome when the others reach it. A single stray id, and the frames of readouts that are merely late, are dropped as before.

| Option | Verdict |
|---|---|
| Void the drops at the exclusion | Not built. An id would have two outcomes in one run. |
| Continue under a new run id in this case | Not built. A site's run control would have its next id refused. |
| Withhold the drop, and let the sender expire the piece | Not built. The sender would report `scheduler_unavailable`, which is false. |
| Discard the piece by a decision | Chosen. The readout still has its outcome within the deadline. |

**Cost:** One `pieces_discarded` record replaces each `frames_dropped` record. Skips and overflows of such a readout still drop their ids.

**Tests:** `ExclusionTest.RunBuildsTheIdsThatAnExcludedReadoutHasJumpedTo`, `ExclusionTest.ReadoutThatIsAheadOfTheMajorityIsExcluded`,
`SenderTest.IdOfAPieceThatTheLeaderDiscardsCanBePublishedAgain`.
