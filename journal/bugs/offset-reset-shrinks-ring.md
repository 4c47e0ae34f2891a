# A readout that starts a run at offset 0 was taken for a small ring

**Closed in 0.4.0:** the estimate and its tests are deleted, and [a ring is declared](../declared-rings.md).

**Found by:** An independent tester, a model.

**How it showed:** All receivers shared one host. A readout with a ring of 160 s returned to offset 0 after a run of 8
s, and a receiver was killed with 4 saved frames. The sender released them at under 6% of its ring, and the loss of that
host's disks then destroyed every copy, in 4 of 4 runs. Release 0.2.0 loses them too.

**Cause:** `RingMonitor::begin_lap` took any return to a lower offset after 5 s for a wrap. A learned size also outlived
the readout that it was learned from.

**Fix:** A wrap does not interrupt a readout. A return gives no size if the run changed during the lap, or if it follows the
lap's longest pause. It also discards the earlier size if the ids have a gap there or the producer is new, and so does a loan.

The first fix inferred a new producer from the pause. Another tester, a model, defeated that with one longer pause earlier
in the lap, so a producer now stores its first sequence number in bytes of `pieces.buffer` that were zero. That tester
also showed drops of a real small ring, whose size the first fix forgot at each run change and after a sender's restart.

**Cost:** A real small ring in such a farm is unknown for one lap after it returns to its start with a new producer or a gap
in the ids, and for ever if it always wraps after its longest pause. A delayed frame can then cause an overflow, which drops a few frames.

**Open, and no fix is possible:** A running readout that returns early without any of these signs publishes exactly what a
small ring does.

**Tests:** `RingMonitorAtOffsetZero` in `ring_monitor_test.cpp`, and `SenderKnowsTheFirstPieceOfARestartedProducer`.
