# A sender could not restart beside many unreleased frames

**Found by:** an independent tester, a model.

**How it showed:** With 85,000 to 137,000 unreleased frames, each replica closed the connection after its snapshot, and every frame was dropped.

**Cause:** The snapshot was one message, and the next batch found the queue above its limit of 4 MiB.

**Fix:** The snapshot travels in [parts with receipts](../bounded-messages.md).

**Cost:** A new wire message. A replica sends about 4,000 frames per millisecond.

**Test:** `SenderSnapshotTest.*`.
