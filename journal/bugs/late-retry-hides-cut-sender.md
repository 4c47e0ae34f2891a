# When a sender's partition heals, some drops name healthy nodes instead of that sender

**Closed in 0.4.0:** see [drop attribution](../drop-attribution.md). The tests below pass. What follows is the earlier state. It was a regression: release 0.2.0 named the sender in all 9 comparable runs.

**Found by:** an independent tester, a model.

**How it showed:** 3 senders fed 12 receivers at 200 or 357 Hz, and one sender was partitioned from the receivers for 1.8 or 2.5 s.
In 7 of 9 runs, 1 to 20 `transfer_timeout` drops named a healthy receiver and omitted that sender. In one run a drop also named a healthy sender,
which then appeared in `status`, in the metrics, and under `broken_path` in `diagnose`.

**Cause:** When the first paths heal, the stalled attempts are revoked and their frames are assigned again, even with 2 to 20 ms left.
The retry expires at once. `AttemptMonitor::list_responsible_senders` considers only that last attempt, which has no report yet or lacks pieces
that are on time. The sender for which the frame waited 1.7 s is forgotten.

**Fix:** A frame's `RetryHistory` keeps the senders that a revoked, stalled attempt lacked. A `transfer_timeout` names them if that attempt
lasted longer than the retries after it. No format or assignment changes. Two earlier versions passed the unit test and still failed in
3 of 12 and 11 of 16 cluster runs: they required an attempt that was in the window, which it leaves just before its revocation.

**What remains:** 1 of 12 cluster runs still had such drops, against 5 of 12 before. Its three frames had waited for the window, and got their
first attempt 12 to 17 ms before the drop age. After consecutive partitions of two senders, some drops name only the first.

**Tests:** `CpuOverloadTest.DropAfterALateRetryNamesTheCutSender`. `test_every_drop_of_a_partition_names_the_cut_sender` is an expected failure
for the rest. It is a race, so it is not strict, and it usually passes.

**Superseded** by [drop attribution](../drop-attribution.md), which also replaced these tests.
