# After a failover, a slow second backup still blocks the rings

**Closed in 0.4.0:** [two timeouts and a deadline](../backup-deadline.md) replace the rules and tests below.

**Found by:** an independent tester, a model. [The fix for slow holders](slow-holder-blocks-ring.md) misses this case, but did not cause it.

**Symptom:** A frame has one backup, and its second takes 10 s on a slow link. The leader is killed under 3 s into that transfer. The
senders hold the frame until the transfer ends, and a ring of the documented size overflows (P8).

**Cause:** By reading, `Progress::is_transfer_slow` divides all of the attempt's `received_bytes` by the time since the new leader first
checked it. That overestimates the rate. The new leader also waits for `kBackupDelay` again.

**Fix:** Not attempted.

**Test:** `test_slow_backup_does_not_block_the_ring_after_a_failover` failed in 6 of 6 runs, and passed without the failover. It is not
strict, because the transfer's start varies.
