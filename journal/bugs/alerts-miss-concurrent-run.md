# No alert preceded the drops of a concurrent run

**Found by:** An independent tester, a model.

**How it showed:** One run's 2 receivers reconstructed 8 of its 20 frames a second, beside a run with 6 healthy ones. The first alert was
`TfbFramesDropped`, after 43 s, and the page's utilisation stayed at 0.6%. Alone, the run had its first alert after 12 s.

**Cause:** The rates, slots and capacities were sums over all runs.

**Fix:** The replicas meter each run, and the leader exports its rates beside its own receivers' slots and capacity. The alerts, the utilisation and
`time_until_full_s` follow the worst run. The rates of a series are added up, because the releases after a restart have the previous run's id.

**Cost:** A look-up in a map of a few runs for each save and release, and five gauges for each run.

**Tests:** `RunLoadTest`, `test_filling_run_is_visible_beside_an_idle_one`, and a case in `monitoring/alerts_test.yml`.
