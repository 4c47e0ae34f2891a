# A saved stray id made a restored buffer report duplicates

**Closed in 0.4.0:** [a journal of outcomes](../repeated-pieces.md) replaces this mechanism and its tests.

**Found by:** An independent tester, a model.

**How it showed:** After a frame with a wrong, high id was saved, the queued pieces of a restored `pieces.buffer` got
`duplicate_piece`, although their frames were saved. Release 0.2.0 reports `saved`.

**Cause:** One highest id stood for all that the sender had released, both in `sender.state` and in the
[restored key](restored-buffer-reports-duplicates.md). So every id below the stray looked like a repeat.

**Fix:** The buffer keeps the 16 highest keys of the saved pieces that it has released. A listed piece is a repeat. One that follows
a listed key is none if the keys above it are single ids, as strays are. The list is as old as the pieces, so it holds whether `sender.state` is kept, lost or
restored with the buffer. Otherwise the earlier rules apply.

**Failed attempt:** The list first counted as complete above its lowest key. A tester showed that a restore leaves a gap in it,
whose repeats then got `saved`. That remains only while a single frame has been released since the restore.

**Rejected:** Ignoring an id that is far above the latest one needs a threshold, and cannot tell a stray from a late piece.

**Cost:** 16 comparisons for each release. The list lies in padding that 0.2.0 leaves zero, so the format version stays. It is
no help after adjacent or 16 saved strays, for a copy that 0.2.0 wrote, or for the few descriptor counts that leave no padding.

**Open:** The spacing of the keys is only a guess at whether a gap is that of strays or of a restore. A mark of the restore in the list would decide it,
but a sender cannot see a restore that includes `sender.state`.

**Tests:** `test_sent_pieces_of_a_restored_buffer_are_no_duplicates` with a stray, `OnlySingleReleasedIdsAboveAPieceAreStrays`, and
`BufferKeepsTheHighestReleasedKeysOfSavedPieces`.
