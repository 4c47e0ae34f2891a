# One start with a misordered file made a replica refuse the right one

**Found by.** An independent tester, a model.

**Symptom.** After the upgrade from 0.2.0, the error told the operator to restore the wrong order.

**Cause.** The [check of the position](replica-order-changed.md) recorded the index at the start, before any peer
had accepted it.

**Fix.** It is recorded when the replica has caught up.

**Cost.** None.

**Tests.** `test_new_position_is_refused_and_the_former_order_still_starts`.
