# Open: the checker stops if a run starts late

**Found by:** A run of `scenarios/wide.toml` on separate machines, whose `run start` ended after the load had begun.

**How it shows:** The replay of the ledger stops with `KeyError('outside_run')`.

**Cause:** Not traced. The ledger can drop a frame as `outside_run`, and the checker does not name that reason.

**Fix:** None tried.

**Tests:** None.
