# After a forced recovery, a planned end gave up the rest of the run

Found by an independent tester, a model. The readouts paused at id 199 during a power failure. After the recovery,
`run stop --last-frame-id 999` recorded the ids 200 to 999 as `unknown` and stopped the run.

**Cause.** While a recovery had left the readouts' position uncertain, the command implied `--readout-ended`.

**Fix.** It never does. Implying it only for a run without a known frame was tried first, but a run that had no frame yet
looks like one that has lost all of its records.

**Cost.** If the recovery has lost the last frames of readouts that have ended, the stop needs `--readout-ended`.

**Test.** `test_planned_end_survives_a_pause_after_a_forced_recovery`.
