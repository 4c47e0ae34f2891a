# A frame is dropped if its receiver fails while the attempt waits for a sender

**Found by:** The simulator's `real-size` profile, seeds 71,000,181 and 71,000,271.

**How it showed:** A sender was absent for 0.4 s, and the receiver was cut off meanwhile. The attempt stayed open for another 1.2 s, although a retry would have fitted.

**Cause:** A receiver reported a stall once. The sender's outage, TCP's backoff and then the sender's backlog explained that stall, and nothing was due from the receiver.

**Fix:** The receiver repeats the report every 160 ms, and an overdue one is a silence like any other. See [path-isolation.md](../path-isolation.md).

**Cost:** At most ten more reports for an attempt that stalls until the drop age.

**Test:** `AReceiverThatFailsDuringAStallLosesItsAttempt`.
