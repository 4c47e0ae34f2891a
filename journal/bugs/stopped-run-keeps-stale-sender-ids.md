# A stopped concurrent run kept the sender ids of a former list

**Found by:** Two independent testers, models.

**How it showed:** After the removal of such a run's senders, every leader exited with `vector::_M_range_check`, at every start. After a
reordering, `run restart --from-run-id` continued the run with other senders.

**Cause:** `ListSenders` renumbered a partition's run only if `run_senders` had it, and a start erases the stopped runs without frames from that
map. It never renumbered `stopped_run` and the path test.

**Fix:** The ids of stopped runs are [derived from their descriptors](../sender-identity.md), at each change of the list and in the first term of format 5.

**Cost:** A stopped run that 1,024 later runs have pushed out of the catalog has no senders after that, so it cannot be restarted.

**Tests:** `tests/unit/scheduler/state/sender_ids_test.cpp`.
