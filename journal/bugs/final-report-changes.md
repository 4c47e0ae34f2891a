# A final run report changed

**Found by:** An independent tester, a model.

**How it showed:** When readouts repeated the run's ids after its stop, `live_fraction` of the final report fell from 1
to 0.5. After a sender's rename, and offline, a report lost its `discarded_frames`.

**Cause:** Senders counted repeats whatever the run's state, and the leader recorded them for any run. The report looked
up translated sender ids by untranslated ones.

**Fix:** A sender does not report repeats after the run's last frame; its own metric still counts them. The leader
records no discards for a final run, and delays the stop until the senders that were discarding have sent their last
count. That check is in the leader and not in `apply_command`, because the replay of an old log must give the same
records. The report uses translated ids throughout.

**Cost:** While a sender discards pieces, a stop takes up to 1 s longer. An isolated discard in the last 0.5 s of a run
can be missing from the ledger if all frames are released before its report arrives.

**Tests:** `test_final_report_ignores_ids_that_are_repeated_after_the_stop` and
`test_report_with_discarded_frames_is_the_same_offline` in `tests/cluster/operator/test_operator_answers.py`.
