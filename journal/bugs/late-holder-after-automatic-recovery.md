# A late holder kept the last copies of frames that a restored log had dropped

**Closed in 0.4.0:** the outcome stays, and the report lists the frame as [late](../copy-claims.md).
Tested by `DroppedFrameKeepsItsOutcomeAndIsAdoptedAsLate` and `ReportIncludesTheFramesOfALateHolder`. What follows is the earlier state.

**Found by:** an independent tester, a model.

**How it showed:** All replicas were restored from copies during a run, and recovered by themselves, because no running node knew
more. The log dropped the frames of the lost decisions as `missing_piece`. Their holders started later, never delivered two of
them, and `drain --wait` called the holders empty.

**Cause:** A backup was orphaned only if its frame had ended as `unknown`, or had no outcome.

**Fix:** Only a saved frame gets a backup, so a file also overrules a drop in the same run, as a slot already did.

**Cost:** A frame that the ledger has as dropped reaches a worker, marked as a possible redelivery.

**Open:** The ledger keeps the drop, and a run that was stopped before the holders returned omits the frames. When it decided, the
cluster could not be told from one that had stopped at the time of the copies. Changing the drop would change an outcome that readouts have been told.

**Failed attempt:** Every new term marked the active run's end as presumed until its next save, so that a late node could raise it. An
independent tester, a model, showed that a recovery which lost nothing then added 999,995 `unknown` frames to an old run's final report,
and that a run of 40 frames could report 10^9. That was worse than the omission, and was undone.

**Test:** `OrphanedBackupsTest.FrameThatWasDroppedAfterTheLossOfItsSaveIsOrphaned`.
