# After a forced recovery, a replica with an archive discarded new records

**Found by:** An independent tester, a model.

**How it showed:** The forced log was older than the other replicas' archives. They joined as voters, stored no record
below their old start, and denied the new run. If the survivor had a gap, it adopted that start, and no replica kept the
run.

**Cause:** Only the forced replica compared its ledger's start with its log.

**Fix:** A ledger whose own log ends below its start clears that start with the first record from elsewhere, and so does
one whose first stored record differs from the cluster's. It adopts no start beyond its own history. If the archive was
valid after all, a peer supplies the start or the records again. Clearing it already at the process's start was
rejected: a damaged log whose copy is then restored would leave a gap for good. The first fix cleared it only for a
record below the start, and a second tester, a model, saw a late replica serve 25,625 abandoned records.

**Cost:** A scheduler replays its log once more at its start. One that has lost its log may copy archived records again
from a peer that is not archived.

**Tests:** `RecordsOfAHistoryThatEndsBelowTheArchiveAreStored`,
`ReplicaThatJoinsBeyondItsArchiveReplacesTheAbandonedRecords` and the tests beside them in `ledger_test.cpp`.
