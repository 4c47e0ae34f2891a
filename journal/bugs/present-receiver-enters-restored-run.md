# A receiver that was present at a recovery put another run's frame into the restored run

**Found by:** an independent tester, a model.

**How it showed:** Two lost runs had the same id, and the journals had the later one's start. A receiver with a frame of the earlier
run was running at the forced recovery. That frame was saved in the restored run, then quarantined and recorded as `lost`. The run's
own frame with that id was discarded as `duplicate_piece`.

**Cause:** The planner compared the receivers' positions only with the starts in the log, which did not yet have the restored run.
[The earlier fix](late-frame-enters-restored-run.md) therefore covered only receivers that returned later.

**Fix:** The planner reads the journals first, and also compares with the starts that it will replay. Such a frame no longer counts
as a present copy of the restored run's frame either. The two open cases of the earlier entry remain.

**Test:** `RestorationPlan.APresentReceiversFrameEntersARestoredRunOnlyIfItFollowsTheStart`.
