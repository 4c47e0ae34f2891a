# A long series that began with a high run id locked out every lower id

**Found by:** An independent tester, a model.

**How it showed:** After `run start --run-id 900000` and 1,024 restarts with the ids from 2 on, id 1026 was refused as
possibly used.

**Cause:** The catalog evicted the series' first run, and counted every id up to it as used, although the series' prefix
still had that id.

**Fix:** An evicted id raises that bound only if it is the lowest one, or when the prefix forgets it, which takes
another series of over 1,024 runs.

**Cost:** None.

**Tests:** `HighFirstIdOfALongSeriesLocksOutNoLowerOne`.
