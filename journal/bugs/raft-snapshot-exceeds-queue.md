# Raft's snapshot could not exceed 64 MiB

**Found by:** an independent tester, a model.

**How it showed:** By reading: a replica with an empty disk could never catch up with a larger one.

**Cause:** All chunks were queued at once, and again every 500 ms. The connection closed above 64 MiB, and the leader aborted above 256 MiB.

**Fix:** The follower [answers each chunk](../bounded-messages.md), and a transfer resumes where it has stalled. The snapshot is [encoded in slices](../sliced-state.md).

**Cost:** One round trip for each MiB.

**Test:** `ReplicationTest.SnapshotIsSentOnceWithinAWindowAndResumesAfterALoss`, `StateSlicesTest.*`.
