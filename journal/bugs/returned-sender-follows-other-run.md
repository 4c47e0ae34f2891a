# After a stop without the senders, every `run start` timed out

**Found by:** An independent tester, a model.

**How it showed:** Most senders of a run had been in a later calibration before their inclusion. They were killed, the run was stopped, and
they returned. Its end stayed provisional, and no start succeeded.

**Cause:** A sender without an active run followed the run that had started last, not the one that had taken it last. So it sent no stop report,
for which the start waited.

**Fix:** The state [stores the sender's partition](../sender-identity.md#the-partition-of-a-sender).

**Cost:** One byte for each sender in the snapshot.

**Test:** `SenderIdsTest.SenderFollowsTheRunThatTookItLast`.
