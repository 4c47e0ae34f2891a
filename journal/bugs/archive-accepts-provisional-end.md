# `ledger archive` accepted a run whose report was not final

- **Found by:** an independent tester, a model.
- **Symptom:** A run with a provisional end was archived. Its end then moved, and no query gave its final report. A later concurrent series
  could also lose the records of a frame that it had inherited.
- **Cause:** The planner ignored `RunEndChanged`, and checked inherited frames only for the kept run.
- **Fix:** The planner follows a run until its end is confirmed, and checks every run that stays. A run of which a recovery knows only the
  id does not block an archive, because no command ends that state.
- **Cost:** None.
- **Test:** `ProvisionalEndIsArchivedOnlyWithItsConfirmation`, `LaterRunThatInheritsASavedFrameKeepsItsPredecessor`.
