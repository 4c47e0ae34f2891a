# A restarted replica counted as lost while its record was still attached

**Found by:** `test_two_replicas_of_three_build_after_restarts`, once, on a busy machine. Release 0.4.0 has the same check.

**How it showed:** A replica that was started just after its predecessor's exit logged `restart_record_unavailable` with `nattch=2`. With the third replica down, no majority formed.

**Cause:** The replica refuses a segment that another process has attached. The likely holder was the predecessor's memory, which outlives the process while
any monitor reads it in `/proc`. That was not observed directly, but later runs left segments that an unrelated process had detached last. The test harness
missed those, and now also recognizes a segment by its creator.

**Fix:** The replica waits up to 2 s for the detachment. A segment that stays attached delays the start by that time.

**Test:** `test_restarted_replica_awaits_its_predecessors_restart_record`.
