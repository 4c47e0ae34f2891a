# An election changes a final report after a recovery

**Closed in 0.4.0:** a [late frame](../copy-claims.md) raises no end.
Tested by `test_elections_keep_the_final_report_of_a_run_with_a_late_receiver`. What follows is the earlier state.

**Found by:** an independent tester, a model. It is a regression of
[bug-subscription-without-a-leader-reserves-no-run-id.md](subscription-without-a-leader-reserves-no-run-id.md).

**How it showed:**

- A late receiver returned while the restored run was active. After the stop, a pause of the leader changed the report's total from 0 to 9,
  or to 1,000,001 with a stray (3 of 3 runs). Release 0.2.0 keeps the report, which omits the delivered frames.
- No node was late, but a receiver had subscribed with a recorded stray. After 16,384 later outcome spans, a failover added 3 or 6 million
  `unknown` to a correct final report of 40 frames (2 of 2 runs). Commit 946a6dc had a wrong end at the stop already, which the failover
  did not change. Release 0.2.0 was not run.

**Cause:** `list_subscribers_lost_runs` evaluated each connection's original subscription at every term, long after its frames are gone.
`RecordLostRun` raises no end of an active run, so it first takes effect in a term after the stop. The filter for recorded strays uses
the outcome history, which is bounded.

**Fix:** A replica that serves nodes has a working leader, which handles subscriptions when they arrive. It marks its subscriptions as
handled, and in a later term they only reserve run ids that the log lacks. One that arrived without a leader still raises the end.

Filtering the frames once, by the run's state at the subscription, was rejected: a restarted or paused follower has another state then.

**Cost:** If the leader fails before it commits a late receiver's end, and its successor has served since that subscription, the report omits
those frames, as in 0.2.0.

**Open, by the code:** A replica that has not served at any time between the subscription and its own election still raises the end.

**Tests:** `LostSubscriptionTest` in `orphaned_backups_test.cpp`. `ElectionKeepsTheEndOfAStoppedRun` and
`ElectionRaisesNoEndToAForgottenStray` were the expected failures.
The open case and the cost had strict expected failures. That fixture marks the subscriptions itself, so
`test_elections_keep_the_final_report_of_a_run_with_a_late_receiver` covers the call in `Replica::serve_nodes`.
