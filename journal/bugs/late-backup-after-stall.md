# Backups came late after a stall of the farm

**Symptom.** An independent tester, a model, found it. After a stall of 45 s, the frame of a worker that
hung later got its backups after 31 s instead of 5.

**Cause.** The typical hold time fell by only 1 s per second, for all frames.

**Fix.** That allowance belongs to each frame, and never exceeds the part of the stall that the frame
has waited through.

**Cost.** The leader keeps one entry for each frame that has seen a stall.

**Test.** `copy_policy_test.cpp`: `EarlierStallOfTheFarmDoesNotDelayTheBackupsOfALaterFrame`.
