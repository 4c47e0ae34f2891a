# A lost frame of an earlier run raised no alert

**Found by:** An independent tester, a model.

**How it showed:** After `run restart --exclude`, frames of the previous run were lost or abandoned, and
`TfbFramesNotReconstructed` did not fire.

**Cause:** The rule read the counters of the latest run, and the state counted no other.

**Fix:** The state also counts the releases of all runs, in `Transition::count_releases`. The rule reads that count,
`tfb_all_runs_released_frames_total`.

**Cost:** The snapshot has one more field. Each replica begins the count at its snapshot of 0.2.0, so their values can
differ by a constant.

**Tests:** `ClusterSummaryTest.CountsALostFrameOfAnEarlierRun`, and `monitoring/alerts_test.yml`.
