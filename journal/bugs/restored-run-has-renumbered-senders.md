# The last run before a reordering is restored with the wrong senders

**Closed in 0.4.0:** [history summaries](../history-summaries.md) replace the replay of the journals.
Tested by `test_run_before_a_reordering_keeps_its_senders_and_its_frame`. What follows is the earlier state.

**Found by:** an independent tester, a model. It also occurs without [the fix for absent senders](absent-sender-journal-gives-old-list.md).

**How it showed:** A run excluded a sender and stopped. The senders were reordered once, and restarted later. After a forced recovery from a copy
that preceded the run, its report named the excluded sender instead of an included one. A saved frame whose owner had lost its buffer was not
delivered, against OP8, CO9 and P7. Without the reordering, the report was right and the frame was delivered.

**Cause:** From reading the source: `ListSenders` renumbers the senders of the stopped `state_.run`. `DecisionJournal::record_snapshot` replaces its entry
for that run with the renumbered one. The run is not in `listed_run_ids`, so `RestorationPlanner::start_run` resolves the new ids with the previous list.

**Fix:** Not attempted.

**Test:** `test_run_before_reordering.py`, a strict expected failure with a passing control.
