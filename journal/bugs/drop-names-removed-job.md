# A frame never got an outcome if its drop named a job that had left

**Found by:** 1 of 2,500 seeds of the operations profile (93021705), as a saved frame of another run that waited for a slot.

**How it showed:** A frame's attempt was on a dead job, which was retired and removed before the frame's drop age. The frame was never dropped, so its
run never stopped.

**Cause:** The drop named the receiver of the last attempt, and the state refused every drop that names a receiver which has left.

**Fix:** Such a drop applies without that name. Its attribution is then `undetermined`, unless it names senders.

**Test:** `DropThatNamesARemovedJobAppliesWithoutItsName`.
