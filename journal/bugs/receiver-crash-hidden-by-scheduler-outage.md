# `diagnose` omitted a receiver that crashed during an outage of the schedulers

**Closed in 0.4.0:** [records replace the guesses of `diagnose`](../diagnosis-records.md).
Tested by `test_repeated_outages_do_not_hide_an_absent_receiver`. What follows is the earlier state.

**Found by:** an independent tester, a model. A regression of the second fix in [bug-reconnecting-receivers-diagnosed.md](reconnecting-receivers-diagnosed.md).

**How it showed:** An idle receiver was killed during an isolation of the schedulers of 0.5 s, and restarted 2.5 s later. It had no finding in 4 of 4 runs.
Five such isolations, 2.5 s apart, hid a receiver that was down for 12 s.

**Cause:** The leader records no absence for 3 s after an outage, and `diagnose` took no receiver's registration as a symptom. Each late election began a new wait.

**Fix:**

- In an active run, the registration of a known receiver that is neither retired nor recorded as absent is a `receiver_down`, as for senders.
- Each replica measures a receiver's silence over the time in which it had a working leader. A receiver gets no new wait if that exceeds 3 s plus
  its delay in dialing a follower. The outages themselves do not count, or a long one would make every receiver overdue.

**Cost and limits:** The finding of such a restart has the time of the registration, and no duration.
A replica that restarts measures from 0, so repeated restarts of all replicas still hide a receiver until they end or it restarts.

**Fixed later:** [An archive still hid the restart](archive-hides-receiver-restart.md). As a regression, [a registration after a forced
recovery counted as a restart](recovery-names-healthy-receivers.md).

**Tests:** `AReceiverRestartDuringAReconnectionIsFound`, `ANewOrRetiredReceiverRegistersWithoutAFinding`, `OutageBeginsNoWaitForAReceiverThatWasAlreadyOverdue`,
`test_repeated_outages_do_not_hide_an_absent_receiver`, whose case `kill` is an expected failure.
