# `diagnose` dated an outage from an unrelated election if no frame was saved since

**Found by:** an independent tester, a model.

**How it showed:** With a dead sender or a full farm, `no_majority` for a pause of 3 s began at a failover 15 s earlier.

**Cause:** `is_election_after_outage` took only a save or a run change as evidence that the elected leader had worked.

**Fix:** A drop with another reason than `scheduler_unavailable` also counts.

**Cost:** If a new leader records such a drop over 2.5 s before the outage's own drops, the outage is dated too late.

**Test:** `DiagnosisTest.AnOutageDoesNotBeginAtAnElectionWhoseLeaderHasOnlyDroppedFrames`.
