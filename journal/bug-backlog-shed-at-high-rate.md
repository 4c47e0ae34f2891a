# At 1 kHz, the backlog of a partition is shed (open)

**Found by:** An independent tester, a model.

**How it showed:** After each of five partitions of all schedulers for 1.9 to 2.5 s, 1,019 to 2,044 frames were dropped
as `no_bandwidth`. Release 0.2.0 dropped none that way. It did not show at 357 or 600 Hz, or if the schedulers were
killed.

**Cause:** Unconfirmed. The admission control appears to take attempts that wait for reconnecting nodes for an overload.
Two unit models of that did not show it.

**Fix:** Not attempted.

**Cost:** None.

**Tests:** `test_backlog_of_a_partition_at_a_high_rate_is_not_shed` is an expected failure. It is a race, and failed in
2 of 3 runs.
