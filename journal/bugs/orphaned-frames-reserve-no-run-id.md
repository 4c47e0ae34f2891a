# Orphaned frames do not reserve their run id at a second restore

**Found by:** an independent tester, a model.

**How it showed:** A receiver without a worker had saved frames of lost run 1. The replicas were restored from the same copy a
second time. `run start` took id 1, and the frames were quarantined instead of delivered.

**Cause:** `list_lost_runs` read `knowledge.frames`, but the first recovery had moved the keys to `knowledge.orphaned_frames`.

**Fix:** It also reserves the id of each orphaned frame's run that the log lacks. The leader term that follows a restoration
proposes these commands first. They raise no run's end.

**Test:** `RunOfAnOrphanedFrameCountsAsUsed`.
