# A late holder put frames of a lost run into a new run with its id

**Symptom.** An independent tester, a model, found it. The holders were paused during a forced recovery that lost run 2, and
returned during a new run 2. Workers got the old bytes as its frames 10 to 12, and five healthy frames were dropped.

**Cause.** Their return began a second restoration, which saved every frame of their journals that had no outcome. The old
files then counted as backups, because the latest restoration had made the save.

**Fix.** The state has the position at which each run began, unless a restoration started it. A receiver's knowledge or a file
from before that position is of another run: it is not restored, taken back or delivered.

**Cost.** One position for each run of the catalog. The files stay in their directories.

**Its slots.** A late receiver also delivered the lost run's frames in its slots, marked, so they replaced the output of the new
run's frames. Its view now lists those whose ids the new run uses, and it writes them to the quarantine directory. If the id is
still unused, it now counts as used. A receiver that cannot reach a replica cannot know this, and its offers stand until it
does. One that restarted before that file was written also offered the frame, because only its first subscription had the lost
position. Its journal now keeps the conflict (`ConflictingFrameIsNotOfferedIfARestartPrecedesItsQuarantine`).

While the new run's start is open, every id counted as used at first, and an independent tester, a model, found healthy frames in
the quarantine. They are now offered while it is open. That was taken to be before any frame of that run, which was wrong: an offer
can outlast the open start. See [bug-open-start-hides-conflict.md](open-start-hides-conflict.md).

**Test.** `restoration_plan_test.cpp`: `ALateReceiverPutsNoFrameIntoAnotherRunWithTheSameId`; `copy_policy_test.cpp`:
`FileFromBeforeItsRunsStartIsNoBackupAfterALateRestoration`; `test_late_receiver_delivers_no_frame_as_that_of_another_run`.
