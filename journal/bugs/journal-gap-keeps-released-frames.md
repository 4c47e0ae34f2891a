# A restoration kept released frames in their slots, and lost later saved frames

**Closed in 0.4.0:** with [history summaries](../history-summaries.md), a restored frame needs no slot.
Tested by `RestoresMoreFramesThanTheFarmHasSlotsInBoundedCommands`. What follows is the earlier state.

**Found by:** an independent tester, a model. Release 0.2.0 has it too.

**How it showed:** Workers released frames while all senders were stopped. The journals then had the saves, a checkpoint, and no release.
A later forced recovery from a log before those saves restored the frames as unreleased, and they ended as `lost`. They also filled
their receivers' slots in the plan, so the later saves were refused and became `unknown`, and the senders freed the pieces of the
unreleased ones. Two saved frames of a receiver that had lost its buffer were never delivered.

**Cause:** A checkpoint released no frame that was saved after the last kept position. That protects the frames which the log has
saved since a recovery, but it also covered the saves that the plan had just replayed.

**Fix:** A checkpoint releases a frame whose first save the plan has replayed, if the checkpoint has the outcome `saved` for it and its
complete list of unreleased frames lacks it. As before, no node may report the frame or a backup, except a
[stale one](stale-backup-keeps-released-frame.md). The outcome is required because a
checkpoint of another history may not know the save. The result is `unknown`, since no journal has the release.

**Without a proof.** Some checkpoints prove no release: one of release 0.2.0, one with 4,096 unreleased
frames, or one whose 1,024 outcome ranges lack the frame. The owner's journal is no proof, because the frame may have moved.
It does prove that the slot is free. So if an unreleased frame needs that slot, the plan gives the earlier frame to another receiver with a
free slot. That one fetches it or finds no copy, as its owner would have. The cost is a `records_lost` move in the ledger that never took place.

**Limit:** If no other present receiver has a free slot, the later save is still refused. Its owner delivers the frame, but the senders free its pieces.

**Test:** In `RestorationPlan`: `ACheckpointReleasesTheReplayedFramesThatItHasAsReleased`, and
`ACheckpointWithoutTheSaveReleasesNoReplayedFrame` for the opposite error.
In `JournalGapTest`: `TheLaterFrameIsRestoredAfter*` and `ARelocatedFrameIsNotReleased`; no cluster test covers the relocation. The limit had a strict expected failure.
