# `TfbFramesDropped` ended when the schedulers restarted

**Found by:** A fixer, a model, from an unverified lead.

**How it showed:** In a rule test whose series end 5 s after a drop, the alert did not last for its minute.

**Cause:** The alert used only the current samples, and a scheduler forgets its drops at a restart.

**Fix:** The rule also uses the drop times that were scraped in the last minute. Replaying the log was rejected: a snapshot has no drops.

**Cost and limits:** A subquery of 60 steps. For a drop that no scrape has seen, see [bug-unscraped-drop.md](unscraped-drop.md).

**Tests:** "Every scheduler restarts 5 s after a drop" in `monitoring/alerts_test.yml`.
