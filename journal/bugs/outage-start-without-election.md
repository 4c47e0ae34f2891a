# `diagnose` dated an outage from an unrelated election

**Found by:** an independent tester, a model.

**How it showed:** All schedulers were paused for 3 s, and the leader kept its term. `no_majority` began at a failover 25 s
earlier. Without such a failover it was 30 ms long.

**Cause:** `set_outage_onsets` took the record before the last election, however old that was, and knew no outage without one.

**Fix:** An election does not count if its leader saved a frame or changed a run over 2.5 s before the drop. The outage then starts
with the longest gap in the records that ends within 2.5 s before its first drop, if that exceeds 0.3 s. A limit on the election's
age alone would misdate an outage whose recovery waits long for its senders.

**Cost:** Up to three more ledger queries per outage.

**Test:** `DiagnosisTest.AnOutageWithoutAnElectionBeginsAtTheLastRecordBeforeIt`;
`AnOutageBeginsBeforeItsElectionIfNoFrameIsSavedUntilItsDrops` guards the slow recovery.
