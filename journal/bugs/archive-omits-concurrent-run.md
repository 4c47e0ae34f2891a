# An archive omitted a concurrent run, and `run list` showed an archived one

- **Found by:** an independent tester, a model.
- **Symptom:** Run 2 started while the start of run 1 was open. After `ledger archive --before-run 2`, the archive had no run 1, and the
  cluster reported its reconstructed frames as pending. After a restart and an archive, `run list` had the archived run as the newest. `run
  report` and `tfb-cluster report` could select the wrong latest run.
- **Cause:** Each reader took any `RunChanged` without an end for a start, but a moved start emits one too. `run list` listed a run at any
  record.
- **Fix:** `RunStartIndex` finds each run's start, and `LedgerSession::read_run_records` gives every query the same runs. See [the design
  record](../archive-completeness.md).
- **Cost:** None.
- **Test:** `ConcurrentArchiveTest`; `test_moved_start_is_not_the_start_of_a_run`.
