# `drain --wait` returns while a receiver has the only copies of orphaned frames (open)

**Found by:** an independent tester, a model. Release 0.2.0 has it too.

**How it showed:** A recovery orphaned saved frames: the senders' journals were lost, or the receiver had first registered after the
survivor's disk was copied. `drain --wait` answered "drained and empty" in 0.05 s, and SIGTERM ended the receiver at once. The host's
reboot then lost 4 saved frames (4 of 4 runs).

**Cause:** The drain counts the log's frames and the [orphaned backups](bug-drain-ignores-orphaned-backups.md), and `Receiver::is_drained`
tests `view.frames.empty()`. Neither counts orphaned slots.

**Fix:** Not attempted.

**Test:** `copies_test.cpp`: `KnownIssueReceiverWithAnOrphanedFrameCountsAsDrained`, a strict expected failure. It covers the receiver's
exit, not the command's count.
