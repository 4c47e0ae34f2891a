# Recovered pieces with stray ids got no outcome

**Found by:** an independent tester, a model.

**How it showed:** A readout published over 8,192 scattered wrong ids, and its sender was restarted. The last 600 pieces stayed held while the run lasted.

**Cause:** The leader refuses to record more stray ids, and relies on their expiry. A recovered piece never expired, because an earlier process may have sent it.

**Fix:** While the history has that many spans, a recovered piece expires once the leader has ignored its reports for a frame deadline, unless its frame has had an attempt since the registration.

**Cost:** None.

**Test:** `BacklogTest.RecoveredStraysExpireOnceTheLeaderRefusesThemUnlessTheyAreAssigned`.
