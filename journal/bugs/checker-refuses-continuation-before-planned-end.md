# The simulator's checker refused a continuation before a planned end

**Found by:** a sweep of the simulator, in seed 200,593.

**Cause:** The checker required a running run. A run with a planned end is `stopping`, and may be continued below that end.

**Fix:** It accepts a stopping run if the boundary is below the planned end. The product is unchanged.

The first version accepted that for any stopping run, which a reviewer, a model, found too weak. No record says that an end is only
planned, so the checker reads it from the logged commands: after a stop without `last_frame_id`, or with `has_readout_ended`, no
continuation may follow. It also requires a boundary within the previous run, and a sender.

**Tests:** `simulation_continuation_before_planned_end`, and `ContinuationCheckerTest`.
