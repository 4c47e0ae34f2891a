# `status` omits a recent drop after a restart of all schedulers

**Found by:** An independent tester, a model.

**How it showed:** A scenario restarted all schedulers within 1.7 s of a drop, and `active_drops` was then empty. Release 0.2.0 has it too.
The counters and the ledger have the drop.

**Cause:** Unconfirmed. A restarted replica appears to have no time for the drops in its log.

**Fix:** Not attempted.

**Tests:** `test_status_shows_a_recent_drop_after_a_restart_of_all_schedulers` is an expected failure. It is not strict, because the restart must take under 2 s.

**Closed in 0.4.0:** see [stored-operator-facts.md](../stored-operator-facts.md). The test is no longer an expected failure.
