# Ages used the operator's clock

- **Found by:** an independent tester, a model.
- **Symptom:** With the operator's clock 15 minutes ahead, `--since 10m` and `diagnose` listed nothing, 10 s after 33 drops.
- **Cause:** Ages counted back from the local time, but records have the leader's.
- **Fix:** A status has the replica's time, and ages count back from that of the leader, or else of the most current replica.
- **Cost:** None.
- **Test:** `LedgerTimeTest`.
