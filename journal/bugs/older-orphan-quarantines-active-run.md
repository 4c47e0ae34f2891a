# An older orphaned frame made a receiver quarantine the active run's frames

**Found by:** an independent tester, a model. It is a regression of [bug-open-start-hides-conflict.md](open-start-hides-conflict.md):
release 0.2.0 delivers these frames.

**How it showed:** A hung worker held a frame that a recovery had orphaned. A second recovery orphaned three or four frames of the next run
on that receiver, and a replica and the receiver restarted. Those frames were quarantined and not delivered, although no run id was
reused (3 of 3 runs). If the worker had released the older frame, all were delivered.

**Cause:** `ViewJournal::find_lost_position` kept one position, that of the oldest orphaned frame. The replica's `is_conflicting` then
found that the later frames' run started after that position.

**Fix:** The journal and the subscription have a position for each orphaned frame, in `NodeKnowledge::lost_positions`.

**Rejected:** Keeping only the latest position would hide the older frame's conflict.

**Cost:** The receiver's journal record and the subscriptions gain a trailing field, of up to 10 bytes for each orphaned frame. Earlier
records are still read, and their frames take the single position, if the record has one.

**Test:** `view_publisher_test.cpp`: `OlderOrphanedFrameMakesNoFrameOfALaterLossAConflict` and the two tests after it;
`test_orphaned_frames.py`: `test_orphaned_frames_of_two_recoveries_are_delivered`.
