# The simulator's checker refused a continuation before a planned end

**Found by:** a sweep of the simulator, in seed 200,593.

**Cause:** The checker required a running run. A run with a planned end is `stopping`, and may be continued below that end.

**Fix:** It accepts a stopping run if the boundary is below the planned end. The product is unchanged.

**Test:** `simulation_continuation_before_planned_end`.
