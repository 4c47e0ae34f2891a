# A repeated piece was reported as saved at the upgrade

**Found by:** An independent tester, a model.

**How it showed:** A readout repeated ten released frame ids with other bytes between the stop of a 0.2.0 sender and the
start of the new one. Each got `saved`.

**Cause:** A buffer of 0.2.0 has no state version, and its 0 was taken for [a
restore](restored-buffer-reports-duplicates.md).

**Fix:** The records of such a buffer show which frames had been read, and so which pieces can be repeats.

**Cost:** None. A buffer of 0.1.0 records no reads, so there a repeat cannot be told from a piece that was in transfer,
and gets its frame's outcome. The upgrade procedure stops the readouts first.

**Tests:** `BufferWithoutAStateVersionStillShowsItsReleasedFrames` in `tests/unit/client/piece_integrity_test.cpp`.
