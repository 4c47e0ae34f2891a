# At 1 kHz, the backlog of a partition is shed

**Found by:** An independent tester, a model.

**How it showed:** After each of five partitions of all schedulers for 1.9 to 2.5 s, 1,019 to 2,044 frames were dropped
as `no_bandwidth`. Release 0.2.0 dropped none that way. It did not show at 357 or 600 Hz, or if the schedulers were
killed.

**Cause:** The oldest frames of a backlog get attempts with a few ms left, which expire. Each expiry was a sample of 1.5
times the mean duration, so the mean grew exponentially. In a traced run, 141 attempts of at most 0.1 s gave a mean of
0.4 s and a rate of 27 Hz, and the leader shed the backlog. The first guess, attempts that wait for reconnecting nodes,
was wrong.

**Fix:** An expiry multiplies the mean only if the attempt had half the allowance, the delay that counts as a queue. A
shorter one counts as 1.5 times its own time, or as the mean. Ignoring such samples also passed 12 of 12 runs, but a
farm in which every attempt is that short would then learn nothing.

**Cost:** None known.

**Tests:** `OnlyExpiriesOfAttemptsThatHadTimeShowAnOverload`, and
`test_backlog_of_a_partition_at_a_high_rate_is_not_shed`, which failed in 5 of 6 runs before.
