# A restored run gets the previous sender list

**Closed in 0.4.0:** see [history summaries](../history-summaries.md).
Tested by `test_restored_run_keeps_its_senders_if_the_list_has_changed_twice`. What follows is the earlier state.

**Found by:** an independent tester, a model. Release 0.2.0 behaves the same.

**How it showed:** The senders were reordered, a run followed and stopped, and the senders restarted once more. After a forced recovery from a copy
before the reordering, the run's report named the wrong senders. Two frames that a receiver fetched again reached the worker with their
pieces under swapped sender ids (3 of 3 runs). In a run that had excluded a sender, they were `lost` instead. Without the last restart, all was correct.

**Cause:** `RestorationPlanner::start_run` uses the present list only for runs above `idle_position_`, the latest checkpoint between runs.
Every restart of a sender between runs writes one, whether or not the list has changed.

**Fix:** After each checkpoint, a sender's journal stores the sender list of its cluster file, and the runs that it has seen start with that list
(`ListedRuns`). If that is the leader's list, these runs are restored with it. The record is a `Decisions` value at position 0, which earlier versions skip.

**Rejected:** A change of the planner alone. The journal of a sender that keeps its id can be the same for "reorder, run, restart" and
"restart, run, reorder", and the leader reads only as many journals as it needs. A new checkpoint field would have changed the format.

**Cost:** The names take space in each 320 KiB segment, about 1% with 250 senders.

**Limit:** The previous rule still decides for a run without such a record, as in a journal of an earlier version. A list that is neither the log's
nor the present one is not restored (`test_restored_run_keeps_its_senders_if_the_list_has_changed_twice`, a strict expected failure).

**Test:** `test_forced_restoration.py`: `test_restored_run_keeps_its_sender_ids_after_a_later_sender_restart`.
