# A repeated piece of a dropped frame is no duplicate (open)

**Found by:** an independent tester, a model.

**How it showed:** A readout published a frame id again after its first piece had ended as `missing_piece`. The repeat got
`missing_piece` too, and the run report had `duplicate_piece=0`, against CL8 and DG8. After a save, it got `duplicate_piece`
and was counted. The reported outcome is true of the frame. Release 0.2.0 does the same.

**Cause:** `PieceTable::add_piece` takes the outcome from the history, and `report_outcome` turns only `saved` into
`duplicate_piece`. Nothing tells a repeat from a first piece that is later than the drop.

**Fix:** Not attempted. The sender would have to remember the dropped frames that had a piece or a skip. Across a
restart that takes a new field of `sender.state`. `outcome.h` and the runbook say what `duplicate_piece` implies, and not that
every repeat gets it. No data is lost.

**Test:** `test_repeated_piece_of_a_dropped_frame_is_a_duplicate` (expected failure).
