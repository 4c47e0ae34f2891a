# `diagnose` reported a network fault after a restart of all schedulers

**Found by:** an independent tester, a model.

**How it showed:** After all schedulers were killed for 3 s, `leader_path` named the healthy leader and receivers for 0.2 s.

**Cause:** A receiver's first link can be to a follower. The leader allowed 3 ms per receiver for the direct link, which in a small
farm is less than the delay between two dials.

**Fix:** Until the [deadline for reconnections](reconnecting-receivers-diagnosed.md), the leader records no new `leader_path`
for a receiver that has never reported to it directly.

**Cost:** A path that is cut since the leader's start is reported about 3 s later.

**Test:** `ConditionObserverTest.ForwardedReportsAreALeaderPathFaultOnlyAfterTheReconnection`.
