# Nothing said how to recover if no replica had a log

**Found by:** An independent tester, a model.

**How it showed:** With every log lost or unreadable, `diagnose` advised starting the replicas, which ran, and `replica
recover --force` refused. The only documented step left was a new cluster, which discards the saved frames.

**Cause:** The survey needs a log, and the refusal protects against forcing a replaced replica by mistake.

**Fix:** `diagnose` names `logs_empty`. The refusal stays; it and the runbook give the steps: bootstrap one replica, and
force it before it starts. The receivers then deliver their frames, whose releases count as unknown.

**Cost:** None.

**Tests:** `ReplicasThatAllRunWithoutALogAreNotCalledAbsent` and
`test_saved_frame_is_delivered_after_every_log_is_lost`.
