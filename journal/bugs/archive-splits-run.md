# An archive split a run

**Found by:** An independent tester, a model.

**How it showed:** After `ledger archive --before-run 2`, where run 2 continued run 1, the cluster reported run 1 as
almost wholly pending, with exit status 0. A release that came after the next run had filled a segment was in neither
report. `--before-run 1` then removed the start of the active run 2.

**Cause:** The command took any `run_changed` record of a run for its start, and assumed that all records of a run
precede the start of the next. The stop of a continued run, and late releases, follow it.

**Fix:** `ArchivePlanner` reads on until every earlier run has stopped and released its frames, and the archive gets all
segments up to there. A run that is not final is refused. Only a record without an end counts as a start, also in
`LedgerSession::find_run`. The archive's `INDEX.end` file makes queries refuse the later runs, of which it has only a
part. `ledger export --run-id` refuses an archived run instead of printing nothing.

**Cost:** The command decodes the archived records twice instead of once (not timed). Archives that 0.2.0 wrote have no
`INDEX.end`, and still answer for the part of a later run that they hold.

**Tests:** `ArchivedRunTest` in `tests/unit/operator/archived_run_test.cpp`.
