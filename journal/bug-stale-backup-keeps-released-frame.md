# Stale backups keep released frames in their slots during a restoration (open)

**Found by:** an independent tester, a model. It is a remaining case of
[bug-journal-gap-keeps-released-frames.md](bug-journal-gap-keeps-released-frames.md). Release 0.2.0 has it too.

**How it showed:** A receiver released six frames with backups while all senders and two holders were stopped. The holders were back
at a forced recovery from a log before those saves. The six frames were delivered again, marked. The receiver's 8 or 9 later frames
ended as `unknown`, including three that it had not delivered. When it lost its buffer 12 s after the recovery, those three were
never delivered (3 of 3 runs). If the senders ran during the releases, all 24 frames were `reconstructed`.

**Cause:** `RestorationPlanner::is_released` keeps every frame of which a node reports a backup, even if that node's position precedes the
checkpoint. These frames fill the owner in the plan, which refuses its later saves. A refused frame that its present receiver reports
is settled without a record, so the senders free its pieces and it gets no backup.

**Fix:** Not attempted.

**Test:** `JournalGapTest.KnownIssueStaleBackupsKeepReleasedFramesInTheirSlots`, a strict expected failure.
