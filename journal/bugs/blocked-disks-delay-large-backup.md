# A large frame waited up to 45 s for its first backup behind two blocked disks

**Found by:** An independent tester, a model.

**How it showed:** With the disks of both holders frozen, the third receiver was asked after 16 s for 1 GB, and after
28.5 s for 2.16 GB.

**Cause:** A write reports no progress, and its timeout grows with the frame. The rule that adds a holder every 3 s
covered only transfers.

**Fix:** That rule covers every unsaved backup.

**Cost:** If all disks need over 3 s for a frame, it is written up to four times.

**Tests:** `LargeFrameWithTwoBlockedDisksHasABackupWithinTenSeconds` in
`tests/unit/scheduler/copies/backup_rules_test.cpp`.
