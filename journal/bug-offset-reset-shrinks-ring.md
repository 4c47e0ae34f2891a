# A readout that starts a run at offset 0 was taken for a small ring

**Found by:** An independent tester, a model.

**How it showed:** All receivers shared one host. A readout with a ring of 160 s returned to offset 0 after a run of 8
s, and a receiver was killed with 4 saved frames. The sender released them at under 6% of its ring, and the loss of that
host's disks then destroyed every copy, in 4 of 4 runs. Release 0.2.0 loses them too.

**Cause:** `RingMonitor::begin_lap` took any return to a lower offset after 5 s for a wrap. A learned size also outlived
the readout that it was learned from.

**Fix:** A wrap does not interrupt a readout. A return gives no size, and discards the earlier one, if the run changed
during the lap, if the frame ids have a gap there, or if it follows the lap's longest pause. A loan discards the size too.

**Cost:** A real small ring in such a farm is unknown for one more lap after each run change, and after a wrap that meets
such a gap or pause by chance. A delayed frame can then cause an overflow, which drops a few frames.

**Tests:** `RingMonitorAtOffsetZero` in `ring_monitor_test.cpp`.
