# Unknown frames raised no alert after a long outage

**Found by:** an independent tester, a model.

**How it showed:** A forced recovery after 310 s recorded 100 frames as `unknown`, and `TfbFramesNotReconstructed` did not fire.

**Cause:** Only caught-up replicas export the total, so `increase(...[5m])` had no sample from before the recovery.

**Fix:** A recording rule keeps the latest leader's totals while none leads. The alert also fires if such a total exceeds its
minimum of 5 minutes. A term like that of `TfbLedgerDamaged` would have fired for old frames after every long outage.

**Cost:** Three series per cluster. The kept totals are lost if Prometheus itself is down for 5 minutes during the outage.

**Test:** `monitoring/alerts_test.yml`: "A forced recovery after 10 minutes records unknown frames".
