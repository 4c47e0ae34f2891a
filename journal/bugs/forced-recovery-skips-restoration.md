# A forced recovery skipped its restoration

**Found by:** a model, by reading the code. A directed test in the simulator confirmed it.

**How it showed:** All replicas were restored from a copy that preceded two forced recoveries. A late sender then showed a position
from after them. At the next forced recovery, the leader served at once: it did not wait for the nodes or commit a restoration.

**Cause:** The leader takes its restoration for done when the log's position has reached the forced term. The late sender had moved the
positions 2^21 terms ahead, and the forced term was only 2^20 above the log's own term.

**Fix:** The forced term is 2^20 above the log's term or that of its last position, whichever is higher.

**Cost:** Such a recovery also uses up the terms of the lost history.

**Test:** `ForcedTerm.RestorationFollowsAlthoughThePositionsAreAheadOfTheTerms`.
