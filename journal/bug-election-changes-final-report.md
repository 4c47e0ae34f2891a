# An election changes a final report after a recovery (open)

**Found by:** an independent tester, a model. It is a regression of
[bug-subscription-without-a-leader-reserves-no-run-id.md](bug-subscription-without-a-leader-reserves-no-run-id.md).

**How it showed:**

- A late receiver returned while the restored run was active. After the stop, a pause of the leader changed the report's total from 0 to 9,
  or to 1,000,001 with a stray (3 of 3 runs). Release 0.2.0 keeps the report, which omits the delivered frames.
- No node was late, but a receiver had subscribed with a recorded stray. After 16,384 later outcome spans, a failover added 3 or 6 million
  `unknown` to a correct final report of 40 frames (2 of 2 runs). Commit 946a6dc had a wrong end at the stop already, which the failover
  did not change. Release 0.2.0 was not run.

**Cause:** `list_subscribers_lost_runs` evaluates each connection's original subscription at every term, long after its frames are gone.
`RecordLostRun` raises no end of an active run, so it first takes effect in a term after the stop. The filter for recorded strays uses
the outcome history, which is bounded.

**Fix:** Not attempted.

**Tests:** `orphaned_backups_test.cpp`: `KnownIssueElectionChangesTheEndOfAStoppedRun` and `KnownIssueElectionRaisesAnEndToAForgottenStray`,
strict expected failures.
