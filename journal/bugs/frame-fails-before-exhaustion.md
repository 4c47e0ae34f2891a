# Open: a simulated frame fails before the history check counts it as exhausted

**Found by:** A sweep of about 7,000 seeds of the simulator's `extents` profile.

**How it showed:** Seed 50206523 ends with "P7: frame ... fails, but is not exhausted". The frame crashes every worker that gets it.
It moves from a retiring receiver to a second one, is exhausted there, moves back, and fails.

**Cause:** Not traced. A frame now keeps its refetch counts across a move, and the history check may count them differently.
It is not known which of the two is wrong.

**Tests:** `simulation_known_issue_failure_before_exhaustion`, as an expected failure.
