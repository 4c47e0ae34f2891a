# A restarted receiver applies the plain delivery limit

**Found by:** A developer, a model, by reading the code.

**How it showed:** Losses that [other frames explain](../loss-attribution.md) raise a frame's total limit from 4 to as many as
8 times `max_delivery_count`. If the receiver restarted between the two, the frame moved or failed at once, also if it was healthy.
It stayed in the quarantine directory.

**Cause:** `count_lost_workers` compared the slot's delivery count with the plain limit, because the evidence is only in memory.

**Fix:** The slot header counts the losses that a receiver has seen and another frame may have caused. A starting receiver
takes them as explained. A frame that ends its host has no such losses, and keeps the plain limit.

**Cost:** One byte of the header's padding. After a restart, a corrupt frame without evidence can get the doubled limit.
A move still forgets the evidence.

**Test:** `RestartKeepsTheDoubledDeliveryLimit` in `tests/unit/receiver/receiver_test.cpp`.
