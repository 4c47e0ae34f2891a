# An upgraded snapshot lacked the retirements and the receivers of stopped runs

**Found by:** an independent tester, a model, in 2 of 2 runs each.

**How it showed:** A receiver that release 0.4.0 had retired deleted 10 last copies at its first start after the upgrade. A third of a stopped
run's pending frames went to the workers of a later calibration.

**Cause:** A snapshot of format 4 has neither `retirement_position` nor `stopped_run_ids`, and only the transitions of format 5 set them.

**Fix:** `upgrade_version4_runs` gives each retired receiver the upgrade's position, so it claims its copies. It records the receivers of each
stopped partition, which are still those of its stop.

**Test:** `ReceiverSelectionTest.SnapshotOfFormat4GetsTheRetirementsAndTheReceiversOfStoppedRuns`.
