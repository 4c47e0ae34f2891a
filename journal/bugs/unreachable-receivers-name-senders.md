# With full and unreachable receivers, drops name healthy senders

**Closed in 0.4.0:** see [drop attribution](../drop-attribution.md).
Tested by `DropsOfFullAndUnreachableReceiversNameNoSender`. What follows is the earlier state.

**Found by:** an independent tester, a model. Release 0.2.0 has it too.

**How it showed:** Of 8 receivers, two had stalled workers, one was killed and four were isolated. 16 to 19 of about 370 drops were
`no_bandwidth` or `transfer_timeout` with one or two healthy senders, and `diagnose` listed them under `no_bandwidth` (2 of 2 runs).
No link was limited.

**Cause:** Not established. In the one drop that was traced, the attempt was on the killed receiver. On the leader's fixture, senders were
named only if transfers took time and one receiver still released frames: 49 variants with instant transfers and 8 without such a
receiver named none. That suggests `AttemptMonitor::find_silent_receiver`, which returns no receiver while frames are still saved.

**Fix:** Not attempted.

**Test:** `drop_attribution_test.cpp` had a strict expected failure. It shows
the same symptom; that its cause is the cluster's is not proven.

**Superseded** by [drop attribution](../drop-attribution.md), which also replaced these tests.
