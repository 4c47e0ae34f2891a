# Dead nodes were missing from diagnose and from an alert

**Found by:** An independent tester, a model.

**How it showed:** `diagnose` did not name a receiver that had died while no leader ran, or a sender that was killed
without a majority. `TfbReceiversDown` never fired for a receiver that had ended by SIGTERM.

**Cause:** Without any report, the observer kept a receiver's previous condition. Receivers reported only senders whose
connection timed out, not those that refused it. The summary counted a shutdown as a drain, also after the exit.

**Fix:** A receiver whose liveness is down gets the condition `disconnected`. Without a majority, a sender to which no
receiver has a connection is down. A shutdown counts as a drain only while the process is up.

**Cost:** None.

**Tests:** `test_diagnose_names_a_receiver_that_died_while_no_leader_ran`,
`DiagnosisTest.WithoutAMajorityASenderThatEveryReceiverLostIsDown`,
`ClusterSummaryTest.ATerminatedReceiverDrainsOnlyUntilItExits`.
