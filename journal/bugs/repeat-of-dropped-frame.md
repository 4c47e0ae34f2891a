# A repeated piece of a dropped frame is no duplicate

**Closed in 0.4.0:** [a journal of outcomes](../repeated-pieces.md) replaces this mechanism and its tests.

**Found by:** an independent tester, a model.

**How it showed:** A readout published a frame id again after its first piece had ended as `missing_piece`. The repeat got
`missing_piece` too, and the run report had `duplicate_piece=0`, against CL8 and DG8. After a save, it got `duplicate_piece`
and was counted. The reported outcome is true of the frame. Release 0.2.0 does the same.

**Cause:** `PieceTable::add_piece` takes the outcome from the history, and `report_outcome` turns only `saved` into
`duplicate_piece`. Nothing tells a repeat from a first piece that is later than the drop.

**Fix:** The sender remembers the frames for which it has reported a drop, as ranges, and reports each further piece or skip of such a frame as
`duplicate_piece`. A first piece that is later than the drop still gets the drop reason.

**Cost:** Up to 16,384 ranges in memory, about 1 MB. Beyond that the lowest are forgotten, and their repeats get the drop reason.

**Still open:** A restart of the sender forgets the ranges. Storing them was not attempted. It takes a write of `sender.state` for each
drop, which is not atomic with the outcome in the buffer: after a crash between the two, a first piece could get `duplicate_piece`.

**Caused by the fix, and open:** In 2 of 100,000 seeds, the repeat had its outcome first, so the first piece got `duplicate_piece`. In both,
the two pieces had the ids of different runs of one series, and the schedulers had been down. No fix was attempted. The fix stays, because
the count of duplicates is right even then, and was wrong at every such repeat before. `test_first_piece_of_a_dropped_frame_is_no_duplicate` shows it.

**Tests:** `test_repeated_piece_of_a_dropped_frame_is_a_duplicate`, `OnlyTheFirstPieceOfADroppedFrameGetsTheDropReason`, and
`test_repeated_piece_of_a_dropped_frame_is_a_duplicate_after_a_restart` (expected failure).
