# An archive could not free a full disk

**Found by:** An independent tester, a model.

**How it showed:** On a full XFS volume, `ledger archive` made the copy and then failed with ENOSPC, without removing
anything.

**Cause:** It created the `INDEX.start` file before it removed a segment.

**Fix:** After ENOSPC it removes the archived segments first, and then writes the file. If the archived runs fill no
whole segment, there is nothing to free. The command then says so, and removes its copy, which had blocked the repeat
with a later run.

**Cost:** After a crash between the two steps, the removed records count as missing until a peer supplies them. The
archive has them.

**Tests:** `ArchiveTest.FreesTheArchivedSegmentsOfADiskThatTakesNoNewFile` and
`FullDiskWithoutAWholeArchivedSegmentLeavesNoCopyThatBlocksARepeat`.
