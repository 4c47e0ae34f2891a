# A late journal ended the run that had gone on since a forced recovery

**Found by:** an independent tester, a model.

**How it showed:** The recovery lost a stop or a restart of run 1, which then saved 400 more frames. A spare sender returned with
its journal. Run 1 ended below those frames, and a restored run 2 dropped the same ids. In a variant, the restored run became the
latest after run 100, so the next start took the id of another lost run.

**Cause:** A journal was overruled only for runs that had started after it. And a restoration starts each run in the place of the latest.

**Fix:** The state has the position of the latest save that was not restored. If that is later than a journal, only the
releases of that run's earlier frames apply, and the journal's run ids count as used. An assignment would be too little evidence:
the late sender may have the missing piece, and know that the frame was saved. After runs that are restored late, `ReinstateRun`
makes the later run the latest again.

**Cost:** The lost runs have no report if a run is active. The ledger repeats the later run's stop.

**Test:** `RestorationPlan.ALateJournalDoesNotEndARunThatHasSavedFramesSinceTheRecovery` and
`ARunThatIsRestoredAfterALaterOneIsStoppedAndAwaitsNoDeliveredBackup`; `RestoredRunTest.LaterRunStaysTheLatest`.
