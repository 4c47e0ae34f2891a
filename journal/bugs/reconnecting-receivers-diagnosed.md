# `diagnose` named healthy receivers after an outage of the schedulers

**Closed in 0.4.0:** [records replace the guesses of `diagnose`](../diagnosis-records.md).
Tested by `ARetryAfterAnOutageCountsForAReceiverThatHasMeasuredAPause`. What follows is the earlier state.

**Found by:** A fixer, a model, from an unverified lead.

**How it showed:** After all schedulers were isolated for 2 s, all 12 receivers were `receiver_silent`. After 7 s, one was `receiver_down`.

**Cause:** Replicas reconnect before the receivers do, so the new leader records healthy receivers as absent, and retries their attempts.

**First fix:** `diagnose` ignored every absence that began within 1 s of the end of `no_majority` and ended within 2.5 s. That hid a real pause
in 2 of 2 runs. An outage without drops has no such finding: isolations of 0.5 and 1 s named 5 and 7 of 12 receivers.

**Fix:**

- The leader knows which receivers have reported since the outage, and the ledger does not. So `ConditionObserver` records no absence of the others
  for 3 s, or while receivers return at least once a second. `diagnose` believes every recorded absence.
- Retries still happen. They count for the outage, which is also recognized by a gap of over 0.3 s before an election.
- That alone still hid the pause: a receiver that is not probed gets a retry, but no condition. So a retry counts for its
  receiver if that has saved an attempt that was assigned after the outage.
- With 200 receivers, one was still named in 2 of 6 runs: its `leader_path` condition counted for its retry, and then passed for a recorded absence.
  The check now uses the symptoms from before that attribution.
- In 3 runs, healthy senders were `sender_down` for 0.2 s: a connection from before the outage timed out between two
  statuses on its replacement. During the reconnection, the leader now waits until a status is overdue.

**Cost and limits:** A receiver that exits during an outage is named 3 s after it, instead of 0.2 s. A pause of under 3 s that begins before the
receiver's first save, and within 1 s of the outage, can leave the records of a reconnection. A quick failover during the reconnection ends the wait.
The records of a leader of 0.2.0 still name the receivers.

**Tests:** `condition_observer_test.cpp`, which has the conditions that `ReceiversThatReconnectAfterASchedulerOutageAreNotAtFault` had;
`RetriesAfterASchedulerOutageWithoutDropsCountForTheElection`, `ASchedulerOutageDoesNotHideALaterPauseOfAReceiver`,
`ARetryAfterAnOutageCountsForAReceiverThatHasSavedANewFrame`, `ReplacedConnectionThatTimesOutAfterAnOutageIsNoExit` and `test_outage_diagnosis.py`.
