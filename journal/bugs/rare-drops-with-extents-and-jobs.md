# Open: two rare simulated drops, with extents and with jobs

**Found by:** Sweeps of the simulator's `extents` and `jobs` profiles.

**How it showed:** In `extents` seed 6100297, a frame timed out while healthy receivers took newer ones. In `jobs` seed 6100380, a frame
was dropped as `no_bandwidth` avoidably. Neither has a retirement or a move.

**Cause:** With extents, a large frame fitted only the receiver whose link was limited, and failed there six times. Smaller frames took
every extent that the others freed, because a frame reserves none once it has no time for an attempt and a retry. That seed passes by chance
since [late turns stay due](../late-turns.md). With jobs, three disks were slow, and the attempt stayed on one of them for 1.15 s, until its
job left; the retry met another of the three. It is not known whether release 0.4.0 has them, because a seed's run changes with the code.

**Tests:** `simulation_known_issue_drop_with_jobs`, as an expected failure.
