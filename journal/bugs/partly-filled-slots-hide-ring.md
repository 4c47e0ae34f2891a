# A ring of partly filled pages or slots is never nearly full

**Closed in 0.4.0:** the estimate and its tests are deleted, and [a ring is declared](../declared-rings.md).

**Found by:** an independent tester, a model.

**How it showed:** In a farm on one host, the owner of a saved frame was killed. With pieces of 3 to 5 pages that were 60% full on
average, 4 to 6 frames were dropped as `sender_overflow` at 50 Hz. So were 5 with half-filled slots, if one earlier piece had begun
64 bytes into its slot, and none without that piece. None were dropped before e1c98a8 or with release 0.2.0.

**Cause:** `RingMonitor` pads the piece as a whole instead of each segment. One unaligned offset lowers the divisor of
`BlockSizeEstimator` until the producer or the sender restarts.

**Rejected on paper:** Padding each segment also pads those of a [FIFO pool](fifo-pool-counts-as-ring.md) of pages. On real
processes, such a pool with pages that are 25% full keeps its saved frame, and it would count as full. A divisor that ignores
outliers also ignores the offsets that distinguish equidistant pools from slots. A lost frame is worse than a drop, so the readout
would have to declare its ring.

**Tests:** Two expected failures.
