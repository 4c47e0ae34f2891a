# A restored run gets the previous sender list if a sender was down at its start

**Found by:** an independent tester, a model. It is a remaining case of
[bug-restored-run-gets-old-sender-list.md](restored-run-gets-old-sender-list.md), and needs no journal of an earlier version.

**How it showed:** The senders were reordered, and the next run excluded one that was down. After the stop, that sender started, and the
others restarted. After a forced recovery from a copy before the reordering, the run had the previous list. Two refetched frames reached
the worker with their pieces under swapped sender ids (4 of 4 runs). If the excluded sender was running, all was correct.
Release 0.2.0 also restores the wrong list, but did not deliver those two frames at all.

**Cause:** `ListedRuns` had only the runs whose start the sender received as a decision, not those of a snapshot.
`DecisionRestorer::request_next_journal` prefers the journal with the earliest checkpoint, and reads no other once that one reaches the
last position. The other senders' records are never read, and `idle_position_` decides as before.

**Fix:** The replicated state lists the runs that have started since the sender list last changed (`listed_run_ids`). A sender's snapshot has
them, with a checksum of that list. If it is the list of its cluster file, the sender adds them to `ListedRuns`.

**Rejected,** after reading the source:

- The sender adds all of a snapshot's runs to `ListedRuns`. A stopped run in a snapshot may precede the reordering, and would then get the new list.
- The leader reads more journals until one lists each lost run. None lists a run of release 0.2.0, so it would read them all, and wait
  `kJournalTimeout` for each sender that has stopped responding.
- The same, but only journals at the last position, and only until the first timeout. That still waits once for a sender that may be gone.
  The additional checkpoints also raise `idle_position_`, which can give the previous list to an unlisted run that now gets the right one.

**Cost:** Up to about 1,024 run ids in the scheduler's snapshot and in each snapshot for a sender. The journal's format is unchanged.

**Limit:** The previous rule still decides for a run that is known only from data of release 0.2.0, and if the journal that the leader reads
is of a sender with an outdated cluster file.

**Test:** `test_forced_restoration.py`: `test_restored_run_keeps_its_senders_if_one_was_down_at_its_start`, which passed in 1 of 48 runs without the fix;
`decision_journal_test.cpp`: `ListsTheRunsOfASnapshotOnlyIfTheSenderListsAreEqual`.
