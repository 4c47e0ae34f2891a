# A late holder kept the last copies of frames that a restored log had dropped

**Found by:** an independent tester, a model.

**How it showed:** All replicas were restored from copies during a run, and recovered by themselves, because no running node knew
more. The log dropped the frames of the lost decisions as `missing_piece`. Their holders started later, never delivered two of
them, and `drain --wait` called the holders empty.

**Cause:** A backup was orphaned only if its frame had ended as `unknown`, or had no outcome.

**Fix:** Only a saved frame gets a backup, so a file also overrules a drop in the same run, as a slot already did.

**Cost:** A frame that the ledger has as dropped reaches a worker, marked as a possible redelivery.

**Second fix:** A run that was stopped before the holders returned omitted their frames. Only a restoration marked the active run's end
as presumed, and none had taken place yet. Every new term now does, until the run saves a frame, so a late node raises that end by
`unknown` frames. A saved frame beyond the end, such as a stray, raises nothing: the stop knew it. A term of 0.2.0 marks nothing,
because replicas that load its snapshots could not agree on that. The cost is one entry for each run that stops in this way.

**Open:** The ledger keeps a drop (`KnownIssueLateFrameStaysDropped`). No fix is possible without changing an outcome that readouts
have been told, and when the cluster decided, it could not be told from one that had stopped at the time of the copies.

**Test:** `OrphanedBackupsTest.FrameThatWasDroppedAfterTheLossOfItsSaveIsOrphaned`. Of the second fix: `UnnoticedLossTest`, and
`test_late_owner_raises_the_end_of_a_run_that_was_stopped_after_a_restore`.
