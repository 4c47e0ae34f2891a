# A restored frame waited for a larger slot than it needed

**Found by:** an independent tester, a model.

**How it showed:** After a forced recovery, three frames of an unknown owner waited for `slot` beside idle receivers whose slots
they filled exactly. A retired receiver had larger slots.

**Cause:** A journal checkpoint had only the payload size. The bound of the padding was capped by the largest slot of any receiver.

**Fix:** A checkpoint has each frame's size with its padding. Capping by the receivers in service was rejected: a size that is too
small can never be fetched. The bound remains for a frame whose assignment no journal has.

**Cost:** Up to 5 bytes for each unreleased frame in a checkpoint and a sender's snapshot, and a map entry for each open attempt in a sender.

**Test:** `RestorationPlan.ACheckpointHasTheExactSizeOfTheFrameOfAnUnknownOwner`.
