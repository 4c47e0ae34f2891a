# A repeat did not complete an archive that was interrupted on a full disk

**Found by:** an independent tester, a model.

**How it showed:** `ledger archive` was killed on a full disk. Its repeat refused with "the ledger lacks the record with
index=0; start the replica", which would copy the records back onto that disk. No record was lost.

**Cause:** On a full disk, the command removes the archived segments before it writes `INDEX.start`. The repeat planned from the
replica's segments alone.

**Fix:** A repeat reads a segment from the pending copy if the replica has none of its records, and the copy has the
replica's start index. It verifies the checksums of those segments, and still compares all others with the replica's.

**Cost:** None.

**Test:** `InterruptedArchiveTest.RepeatReadsTheRemovedSegmentsFromTheCopy`; `RepeatRefusesADamagedCopyOfARemovedSegment` guards the new path.
