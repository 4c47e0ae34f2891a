# A restart turned unsaved slots into quarantine files

**Found by:** an independent tester, a model, in 3 of 3 runs. Release 0.4.0 has it too.

**How it showed:** Receivers with their buffers on disks were killed with the replicas, during syncs of 30 ms at 1 kHz. Four restarts left about
880 files, named like failed frames, of frames that were then built again or dropped.

**Cause:** A slot is sealed before the journal lists it, so the next process claims it. The leader deleted such a copy of a dropped frame, and
waited while another receiver built the frame. It rejected the claim if the frame had no attempt, or had one on the claimant.

**Fix:** The claim waits while the frame has no attempt. With an attempt on the claimant, the copy is deleted on the same evidence as a dropped frame's: the receiver knows of no save, and the log has lost no decision since the
run's start. The log must also have the frame's assignment. Waiting for the outcome was rejected, because the claim blocks the claimant's own attempt.

**Limit:** After any lost decision, a slot that the journal lacks cannot be tied to its run, and still becomes a file.

**Test:** `ClaimArbiterTest.UnsavedSlotOfAFrameThatTheClaimantMustBuildAgainIsDeleted`.
