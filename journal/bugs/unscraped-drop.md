# `TfbFramesDropped` missed a drop if all replicas exited before the next scrape

**Found by:** A fixer, a model, as a limit of [an earlier fix](drop-alert-ends-at-restart.md).

**How it showed:** In a rule test whose drop count rises across an outage of all replicas, no alert fired.

**Cause:** The rule read only `tfb_last_drop_age_seconds`, which a replica forgets at a restart.

**Fix:** `tfb_frames_total` is replicated. A recording rule keeps the leader's latest count through an outage, and the alert also fires
if that count rises without a sample of the age. Followers are left out, because one that catches up would repeat an old drop.
The senders' counters were rejected: they are scraped at other times, so an ordinary drop could raise a second alert.

**Cost and limits:** A recording rule and a subquery of 60 steps. The alert comes only when a leader is back, and names no node.
The count is that of the latest run, so the drop is still missed if another run has started before the next scrape. A count of all runs
would need a new field in the snapshot.

**Tests:** Two cases in `monitoring/alerts_test.yml`, and `test_drop_that_no_scrape_saw_raises_its_alert_after_a_restart`.
Expected failure: `test_drop_of_an_earlier_run_stays_in_the_metrics_after_a_restart`.

**Closed in 0.4.0:** see [stored-operator-facts.md](../stored-operator-facts.md). The test is no longer an expected failure.
