# With a late readout, the drops of a receiver outage name healthy senders

**Closed in 0.4.0:** see [drop attribution](../drop-attribution.md). The test below passes. What follows is the earlier state, which release 0.2.0 has too.

**Found by:** an independent tester, a model.

**How it showed:** 3 senders fed 12 receivers at 100 Hz, without a link limit. One readout was 1.35 s late, which by itself dropped nothing.
All receivers were killed for 1 s. About 49 frames were dropped as `no_bandwidth`, and `status`, `diagnose` and the metrics named
the other, healthy senders (P1, DG2, DG5).

**Cause:** Not established. The failed attempts probably make the farm look overloaded, so `FrameAssigner::must_shed` drops the late frames.
In one run, 48 `no_bandwidth` drops named senders. About 0.9 s after the last save, the drops became `transfer_timeout` and named only a receiver.
That fits `AttemptMonitor::find_silent_receiver`, which answers only once `is_stalled` holds: late frames are dropped before then.

**Fix:** Not attempted.

**Test:** `test_drops_of_a_receiver_outage_name_no_healthy_sender` is an expected failure. The named senders vary, so it is not strict.

**Superseded** by [drop attribution](../drop-attribution.md), which also replaced these tests.
