# The replicas' release totals differed after an upgrade

**Found by:** an independent tester, a model.

**How it showed:** After an upgrade from 0.2.0, `all_runs_released_frames_total` was 4077, 3928 and 3770 on the three replicas.

**Cause:** A snapshot of version 2 lacks the totals, and each replica replayed from its own snapshot.

**Fix:** The totals start at 0 in the first term of this release.

**Cost:** They omit the releases from before the upgrade.

**Test:** `CopyToken.ReplicasCountReleasesFromTheFirstTermAfterAnUpgrade`.
