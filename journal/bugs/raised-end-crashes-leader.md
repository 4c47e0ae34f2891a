# Raising an earlier run's end crashed the leader

**Found by:** An independent tester, a model.

**How it showed:** After a restore of all replicas, a late receiver raised the end of run 1 over ids that run 2 was using. On a full
farm the leader exited with `map::at`, in 3 of 3 runs. With free slots, 15 healthy frames were dropped. Release 0.2.0 raises no end.

**Cause:** The leader tracks frames by their frame id alone, and removed those in the range of any run's `FrameRecordsLost`.

**Fix:** It keeps the frames of another active run. Drops and saves need no such rule, because only active runs have them, and their ids are disjoint.

**Tests:** `RaisedEndOfAnEarlierRunKeepsTheFramesOfTheActiveRun`.
