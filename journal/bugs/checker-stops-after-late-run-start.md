# The checker stopped if a run started late

**Found by:** A run of `scenarios/wide.toml` on separate machines, whose `run start` ended after the load had begun.

**How it showed:** The replay of the ledger stopped with `KeyError('outside_run')`.

**Cause:** The checker knew `outside_run` only as the rejection of a piece, but the ledger also drops frames for it.

**Fix:** It is a drop reason. No fault forces it, so such drops are avoidable, and the run fails with a verdict.

**Test:** `test_frames_that_expire_before_a_late_run_start_are_avoidable_drops`.
