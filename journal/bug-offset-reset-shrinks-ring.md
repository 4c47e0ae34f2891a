# A readout that starts a run at offset 0 is taken for a small ring (open)

**Found by:** An independent tester, a model.

**How it showed:** All receivers shared one host. A readout with a ring of 160 s returned to offset 0 after a run of 8
s, and a receiver was killed with 4 saved frames. The sender released them at under 6% of its ring, and the loss of that
host's disks then destroyed every copy, in 4 of 4 runs. Release 0.2.0 loses them too.

**Cause:** `RingMonitor::begin_lap` takes any return to a lower offset after 5 s for a wrap, also at a new run. A lap
that ends at a new run or producer should give no size.

**Fix:** Not attempted.

**Tests:** None yet.
