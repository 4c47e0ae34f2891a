# Open: two rare simulated drops, with extents and with jobs

**Found by:** Sweeps of the simulator's `extents` and `jobs` profiles.

**How it showed:** In `extents` seed 6100297, a frame timed out while healthy receivers took newer ones. In `jobs` seed 6100380, a frame
was dropped as `no_bandwidth` avoidably. Neither has a retirement or a move.

**Cause:** Not traced. It is not known whether release 0.4.0 has them, because a seed's run changes with the code.

**Tests:** `simulation_known_issue_timeout_beside_healthy_receivers` and `simulation_known_issue_drop_with_jobs`, as expected failures.
