# A slow restoration lost its leader, again and again

**Found by:** An independent tester, a model.

**How it showed:** After 430 skipped frames, 250 continuations and a forced recovery, there were over 30 leaders in 25 s,
and nothing was built.

**Cause:** The plan repeated every outcome range for each run of the series, which took 0.5 s in one step. The followers
elected another leader after 0.18 s, and that one planned again.

**Fix:** Each run restores only its own ranges. A leader that restores announces 1 s of silence.

**Cost:** A leader that fails silently during a restoration is replaced after 1 s. With 1,020 continuations and those
drops, the tester's script still saw one further election, after which building resumed.

**Tests:** `SlowRestoration` in `tests/unit/forced_recovery`.
