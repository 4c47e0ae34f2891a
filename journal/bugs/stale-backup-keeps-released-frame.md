# Stale backups keep released frames in their slots during a restoration

**Found by:** an independent tester, a model. It is a remaining case of
[bug-journal-gap-keeps-released-frames.md](journal-gap-keeps-released-frames.md). Release 0.2.0 has it too.

**How it showed:** A receiver released six frames with backups while all senders and two holders were stopped. The holders were back
at a forced recovery from a log before those saves. The six frames were delivered again, marked. The receiver's 8 or 9 later frames
ended as `unknown`, including three that it had not delivered. When it lost its buffer 12 s after the recovery, those three were
never delivered (3 of 3 runs). If the senders ran during the releases, all 24 frames were `reconstructed`.

**Cause:** `RestorationPlanner::is_released` keeps every frame of which a node reports a backup, even if that node's position precedes the
checkpoint. These frames fill the owner in the plan, which refuses its later saves. A refused frame that its present receiver reports
is settled without a record, so the senders free its pieces and it gets no backup.

**Fix:** A backup no longer prevents the release of a replayed save if all its holders' positions precede the checkpoint. The checkpoint
must still prove the release: the outcome `saved`, and a complete list of unreleased frames without the frame. Its position must also have
the term of the save's position, since a restoration in between may have settled the frame without a release.

**Cost:** The tester's case now delivers all 24 frames (3 of 3 runs). The six released frames end as `unknown`, since no journal has their
results. They are still delivered again, marked, and two of them twice: 8 repeated deliveries instead of 6.

**Limit:** The backup still keeps the frame if a holder has reached the checkpoint's position, if those terms differ, or if the log itself has
the save. Two restorations of old copies can share a term, which the comparison does not detect. A save that a full owner refuses is still
settled without a record if that owner reports the frame.

**Test:** In `JournalGapTest`: `StaleBackupsKeepNoReleasedFrameInItsSlot`, which was the expected failure. For the opposite error,
`ABackupAtThePositionOfTheCheckpointPreventsTheRelease` and `ACheckpointAfterAnotherRestorationReleasesNoFrameWithABackup`.
