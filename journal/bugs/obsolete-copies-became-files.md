# Copies of dropped or reconstructed frames were kept as files

**Found by.** Two independent testers, both models.

**Symptom.** After a power loss, a receiver wrote the slot of a dropped frame to the quarantine directory. After an archive, a returning
holder kept the backups of reconstructed frames. The manual advises a replay of both.

**Cause.** `ClaimArbiter` deleted a copy only for a ledger record with its digest, even if no decision had been lost.

**Fix.** In a run that has lost no decision, a key has one content. So a drop or a release in the state suffices. A slot without a journal
entry has no `run_uid`; its drop counts only if the log has never lost a decision, and the receiver was listed before the run.

A first version trusted the state's release before the ledger's digest. An existing test showed that this deletes the copy of a loss that is not
recorded yet, so it applies only to archived frames.

**Cost.** None. The state keeps 16,384 spans of releases; a copy of an older, archived frame still stays as a file.

**Tests.** `ClaimArbiterTest.UnsavedSlotOfADroppedFrameIsDeletedUnlessDecisionsAreLost` and
`CopyOfAnArchivedFrameIsDeletedIfTheStateHasItsRelease`.
