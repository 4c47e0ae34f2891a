# An open start hid the conflict of a lost run's frames

**Found by:** an independent tester, a model.

**How it showed:** All replicas were restored from copies, and the next run took a lost run's id. A late receiver returned while that
start was open. With a slow worker, one old frame was delivered 1.7 s after the new run's frame with its key. If the receiver restarted
once before the first frame, all six were, 3.5 to 4 s after. None of those went to the quarantine.

**Cause:** A run whose start is open has no known ids, so the first view listed no conflict. Two things kept a later view from listing it.
The settled start changed no receiver, so a receiver with full slots got no view. And a later subscription had the new log's
position, and the replica did not examine its orphaned frames.

**Fix:** The receiver's journal keeps the lost position of its orphaned frames, in `journal_position`, which only senders used. So the stored
format is unchanged. A replica examines those frames too, and sends a view when a subscriber's conflicts change. It checks that after each
change of the run's range, and in each round while the start is open, because a frame can be saved then.

**Cost:** Those checks visit every subscriber, but only in a log that has had a restoration. The single position caused
[needless quarantines](older-orphan-quarantines-active-run.md), and that fix added a position for each frame to the stored format.

**Limit:** A worker that acquires the old frame while the start is open keeps it, and may finish after the new run's frame with that key.
That also holds for one that acquired it before the recovery. Withholding the frames until the start is settled would close the first
case, but they would wait for as long as no readout publishes, and `test_late_receiver_delivers_no_frame_as_that_of_another_run` requires
their delivery. Frames that a receiver of release 0.2.0 has recorded as orphaned have [no lost position](upgraded-orphan-hides-conflict.md).

**Test:** `view_publisher_test.cpp`.
