# After 1,024 elections, an earlier state of the same log counted as lost

**Found by:** an independent tester, a model.

**How it showed:** Senders stopped with pending frames, and returned after 1,040 elections. The leader recorded `decisions_lost`, and the
frames were reconstructed again. A recovery that was forced from an equally old copy resumed a stopped run, and stopped the active one.

**Cause:** A lineage dropped its oldest epoch beyond 1,024, and took an unknown epoch for one of another history.

**Fix:** Older epochs are [merged into branches](../epoch-branches.md), of which only a recovery begins one.

**Cost:** About 20 bytes in the state and in a sender's snapshot for each recovery that is over 1,024 elections old.

**Tests:** `forgotten_epoch_test.cpp`. Its earlier test asserted that the log forgets the point, and stopped only one sender.
