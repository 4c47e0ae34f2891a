# A segment of two descriptors was freed twice

**Found by:** An independent tester, a model, by reading.

**How it showed:** In a unit test, a copy that was not atomic had a released piece and a later one with the same segment
entry. After both releases, two new pieces shared that entry, and the first was discarded as corrupt.

**Cause:** Both checksums are valid if the two pieces have the same offset and size. Only loans were checked for overlap.

**Fix:** A starting producer gives a segment to the later piece, and marks the earlier one as damaged.

**Cost:** None.

**Tests:** `SegmentOfTwoDescriptorsOfANonAtomicCopyIsFreedOnce` in `tests/unit/client/piece_integrity_test.cpp`.
