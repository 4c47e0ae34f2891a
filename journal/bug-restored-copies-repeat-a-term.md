# Replicas restored from copies repeated the positions of the lost history

**Found by:** An independent tester, a model.

**How it showed:** The replicas were copied, recovered in term 35 and saved frames. Restored from those copies, they
recovered in term 35 again. Once the new log was long enough, a receiver that returned late freed its five saved frames,
or deleted their backups, and no loss was recorded.

**Cause:** A position was the term and a count, so the new log seemed to have the node's position.

**Fix:** Each leader starts its term's positions at a random offset below 2^35. A lost position then lies in a gap or
ahead, which starts the restoration. It is still taken for the log's own if the new term has passed over it: with 1,500
decisions a second, that has a chance of 1 in 6,000 after an hour of the node's absence. An id of the recovery in every
journal, buffer and file name would be exact, but changes all those formats. A random term was rejected: positions would
run ahead of the terms after a restoration, and later elections would leave no gap.

**Cost:** One field in the first entry of a term.

**Tests:** `test_late_owner_keeps_its_frame_although_the_log_has_repeated_its_term`.
