# Backups that could not succeed kept later frames from getting one

**Found by:** An independent tester, a model.

**How it showed:** A dead receiver's frames had no backup after 25 s beside a healthy holder, and were lost at a
sender's reboot. Older frames either had only a read-only holder, or needed a sender whose data link was cut. No release
had this bug.

**Cause:** The new queue was ordered by the due time, also for retries, and a frame without a free holder ended its
run's turn. A holder took one backup at a time after any failure, also after a stall that the source had caused.

**Fix:** A frame that has failed or has missed its deadline follows all others. One that finds no capacity moves to the
end of its queue. Only retries are spaced on a failing holder, and those after a stall use at most half of its 64 open
backups.

**Cost:** While all holders are busy, the order of the frames is no longer exactly that of their deadlines.

**Tests:** `FramesThatOnlyAFailingHolderCanTakeDelayNoOtherFrame` and `LaterFramesHaveABackupWithinTenSeconds` in
`tests/unit/scheduler/copies/backup_rules_test.cpp`.
