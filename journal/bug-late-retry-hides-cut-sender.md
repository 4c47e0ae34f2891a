# When a sender's partition heals, some drops name healthy nodes instead of that sender

**Open.** It is a regression: release 0.2.0 named the sender in all 9 comparable runs.

**Found by:** an independent tester, a model.

**How it showed:** 3 senders fed 12 receivers at 200 or 357 Hz, and one sender was partitioned from the receivers for 1.8 or 2.5 s.
In 7 of 9 runs, 1 to 20 `transfer_timeout` drops named a healthy receiver and omitted that sender. In one run a drop also named a healthy sender,
which then appeared in `status`, in the metrics, and under `broken_path` in `diagnose`.

**Cause:** When the first paths heal, the stalled attempts are revoked and their frames are assigned again, even with 2 to 20 ms left.
The retry expires at once. `AttemptMonitor::list_responsible_senders` considers only that last attempt, which has no report yet or lacks pieces
that are on time. The sender for which the frame waited 1.7 s is forgotten.

**Fix:** Not attempted.

**Test:** `CpuOverloadTest.KnownIssueDropAfterALateRetryOmitsTheCutSender` is a deterministic expected failure.
