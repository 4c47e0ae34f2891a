# diagnose called a running receiver down

**Found by:** An independent tester, a model.

**How it showed:** Each change of a refetch's source gave a `receiver_down` finding for a receiver that was up.

**Cause:** The `default` of a switch over the revocation causes also took `source_changed` and `records_lost`.

**Fix:** The switch lists every cause, so the compiler warns of a new one.

**Cost:** None.

**Tests:** `DiagnosisTest.AChangeOfACopysSourceIsNoOutageOfItsReceiver`.
