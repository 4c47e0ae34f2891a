# An older orphaned frame makes a receiver quarantine the active run's frames (open)

**Found by:** an independent tester, a model. It is a regression of [bug-open-start-hides-conflict.md](bug-open-start-hides-conflict.md):
release 0.2.0 delivers these frames.

**How it showed:** A hung worker held a frame that a recovery had orphaned. A second recovery orphaned three or four frames of the next run
on that receiver, and a replica and the receiver restarted. Those frames were quarantined and not delivered, although no run id was
reused (3 of 3 runs). If the worker had released the older frame, all were delivered.

**Cause:** `ViewJournal::find_lost_position` keeps one position, that of the oldest orphaned frame. The replica's `is_conflicting` then
finds that the later frames' run started after that position.

**Not fixed.** No fix was attempted. A position for each frame would change the journal's stored format, and keeping the latest
position would hide the older frame's conflict. The frames remain as quarantine files, for `tfb replay`.

**Test:** `view_publisher_test.cpp`: `KnownIssueOlderOrphanedFrameMakesAFrameOfALaterLossAConflict`, a strict expected failure.
