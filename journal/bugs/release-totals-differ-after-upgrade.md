# The replicas' release totals differed after an upgrade

**Found by:** an independent tester, a model.

**How it showed:** After an upgrade from 0.2.0, `all_runs_released_frames_total` was 4077, 3928 and 3770 on the three replicas.

**Cause:** A snapshot of version 2 lacks the totals, and each replica replayed from its own snapshot.

**Fix:** In 0.3.0, the totals start at 0 in the first term. Since then, all replicas [adopt the leader's state](../state-checksum.md).

**Cost:** The totals omit some or all releases from before the upgrade.

**Test:** `StateComparatorTest.StatesOfEarlierFormatsAreComparedAfterTheyAdoptTheLeaders`.
