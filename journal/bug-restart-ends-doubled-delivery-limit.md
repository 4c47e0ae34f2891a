# A restarted receiver applies the plain delivery limit (open)

**Found by:** A developer, a model, by reading the code.

**How it shows:** Losses that [other frames explain](loss-attribution.md) raise a frame's total limit from 4 to as many as
8 times `max_delivery_count`. If the receiver restarts between the two, the frame moves or fails at once, also if it is healthy.
It stays in the quarantine directory.

**Cause:** `count_lost_workers` compares the slot's delivery count with the plain limit, because the evidence is only in memory.

**Not fixed:** Applying the doubled limit at every start would let a frame that ends its host do so twice as often.
A fix has to store the number of explained losses in the slot header. That was not tried.

**Test:** `KnownIssueRestartEndsTheDoubledDeliveryLimit` in `tests/unit/receiver/receiver_test.cpp`, an expected failure.
