# Open: rare avoidable drops in concurrent runs

**Found by:** Sweeps of the simulator's `runs` profile, in 3 of 8,000 seeds.

**How it shows:** In seed 50304996, two runs have one receiver each. After a fault has limited the link of one of them, a frame is dropped as `no_bandwidth`.

**Cause:** Not traced.

**Fix:** None.

**Test:** `simulation_known_issue_drop_in_a_concurrent_run`, as an expected failure.
