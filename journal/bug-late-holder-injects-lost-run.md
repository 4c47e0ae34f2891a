# A late holder put frames of a lost run into a new run with its id

**Symptom.** An independent tester, a model, found it. The holders were paused during a forced recovery that lost run 2, and
returned during a new run 2. Workers got the old bytes as its frames 10 to 12, and five healthy frames were dropped.

**Cause.** Their return began a second restoration, which saved every frame of their journals that had no outcome. The old
files then counted as backups, because the latest restoration had made the save.

**Fix.** The state has the position at which each run began, unless a restoration started it. A receiver's knowledge or a file
from before that position is of another run: it is not restored, taken back or delivered.

**Cost.** One position for each run of the catalog. The files stay in their directories.

**Not covered.** A late receiver still delivers the frames of the
lost run that are in its slots, marked as possible redeliveries.

**Test.** `restoration_plan_test.cpp`: `ALateReceiverPutsNoFrameIntoAnotherRunWithTheSameId`; `copy_policy_test.cpp`:
`FileFromBeforeItsRunsStartIsNoBackupAfterALateRestoration`.
