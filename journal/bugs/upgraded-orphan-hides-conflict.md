# An orphaned frame of release 0.2.0 is delivered as a later run's frame

**Found by:** an independent tester, a model. [An earlier fix](open-start-hides-conflict.md) names the cause as a limit.

**How it showed:** With release 0.2.0, a forced recovery lost run 1, and a receiver recorded its frame 0 as orphaned. The cluster was upgraded.
While that receiver was down, `tfb run start` chose run id 1 again, and another receiver saved its frame 0. The first receiver then returned,
registered, and delivered the old bytes with the same run and frame id, against P2 and ST1 (3 of 3 runs). It quarantined the frame if it
had been down from the recovery until after the upgrade.

**Cause:** The journal of 0.2.0 has no lost position, so `NodeKnowledge::get_lost_position` returns 0, and `ViewJournal::find_lost_position`
then stores a position of the recovered log. Neither is in a gap, which `is_conflicting` requires. The log of 0.2.0 has not reserved the run id either.

**Fix:** The replica requires no gap for a frame that the receiver presents as orphaned, and uses the journal's `position` if the frame has
no lost position. The receiver had the frame at that position, so a run that started after it is another run.

**Cost:** None.

**Limit:** If the receiver, still on 0.2.0, recorded a view after the start of the later run, no stored position orders the frame and the run.

**Test:** `view_publisher_test.cpp`: `OrphanedFrameOfTheEarlierReleaseConflictsWithALaterRun`.
