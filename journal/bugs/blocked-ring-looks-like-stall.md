# A blocked ring looked like a stall of the farm, for good

**Found by:** Two independent testers, both models.

**How it showed:** Frames of incomplete batches, or of two hung workers, blocked the rings after an outage. They got no
backup, and every later frame was dropped beside free slots.

**Cause:** No frame could finish, so the typical hold time grew with the age of these frames.

**Fix:** The typical hold time is ignored while one of the frame's senders is full and that sender's run has a free
slot.

**Cost:** A stall of the farm causes backups if a sender fills before the slots do.

**Tests:** `FramesThatBlockASenderBesideFreeSlotsGetBackups` and `FullSenderCausesNoBackupWhileEverySlotIsInUse` in
`tests/unit/scheduler/copies/backup_rules_test.cpp`.
