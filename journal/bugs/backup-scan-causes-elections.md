# The backup planner's scan caused endless elections

**Found by:** Two independent testers, both models.

**How it showed:** After the loss of a receiver with 4,000 frames, the leader changed every second, and no retirement
succeeded.

**Cause:** Each check visited every due frame, and for each every holder's 256 backups.

**Fix:** Events and timers schedule the visits, and each step has a limit. `ReceiverRecord::open_backups` indexes a
holder's unsaved backups. See [the planner's design](../backup-planner.md).

**Cost:** 24 bytes in the leader for each saved frame.

**Tests:** `VisitsOfAStepAreBoundedWhileNoHolderCanWrite` and `FramesThatAreNotDueAreNeverVisited` in
`tests/unit/scheduler/copies/backup_rules_test.cpp`.
