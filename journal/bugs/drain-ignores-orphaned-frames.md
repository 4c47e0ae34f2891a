# `drain --wait` returned while a receiver had the only copies of orphaned frames

**Found by:** an independent tester, a model. Release 0.2.0 has it too.

**How it showed:** A recovery orphaned saved frames: the senders' journals were lost, or the receiver had first registered after the
survivor's disk was copied. `drain --wait` answered "drained and empty" in 0.05 s, and SIGTERM ended the receiver at once. The host's
reboot then lost 4 saved frames (4 of 4 runs).

**Cause:** The drain counted the log's frames and the [orphaned backups](drain-ignores-orphaned-backups.md), and `Receiver::is_drained`
tested `view.frames.empty()`. Neither counted orphaned slots. Nor did `tfb status`, or the last-copy check of `tfb retire`, which also
ignored orphaned backups.

**Fix:**

- A receiver's shutdown waits for its orphaned slots, including one that has loaded an orphaned backup. It reports their count at each change.
- `saved_count` includes that count, so `drain --wait`, `status` and the slot metrics do.
- The count alone would be 0 after a restart of the replicas, or for a late receiver. So `drain --wait` also needs a report of the current
  incarnation whose view is of this log and follows its latest loss. Without a recorded loss, a receiver that is down needs none.
- `retire` refuses a running receiver with an orphaned frame or backup. A retired receiver's last report no longer counts.

**Cost:** One field each in `ReceiverReport` and `ReceiverSummary`; no stored format changes. In a log that has ever had a loss,
`drain --wait` times out for a receiver that is down and of which the leader's process has no such report, even if it is empty: start or
retire it. In any log, it waits for a receiver's first report after a restart, or until the receiver counts as down.

**Limits,** from reading the code:

- SIGTERM still ends an unregistered process at once, also between a recovery that lost its registration and its next one. Its frames wait
  for its restart.
- Backup files count only once the holder has listed them and the log has settled their frames as lost. SIGTERM does not wait for files
  that are not loaded. All of those stay on disk.
- If all replicas are restored from copies and no node has shown the loss, a receiver that is down counts as empty.

**Test:** `copies_test.cpp`: `ShutdownWaitsForTheReleaseOfAnOrphanedFrame` and the three tests after it; `command_evidence_test.cpp`:
`HungReceiverWithAnOrphanedFrameOrBackupIsNotRetired`, `ReceiverSummaryTest`; `tests/cluster/recovery/test_orphaned_frames.py`.
