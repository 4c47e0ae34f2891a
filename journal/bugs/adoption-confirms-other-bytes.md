# An adoption made the senders report other bytes as saved

**Found by:** seed 125 of the recovery profile, once it [repeated frame ids](../recovery-profile.md#repeated-frame-ids).

**How it showed:** The replicas and all senders lost a frame's save, and the readouts published its id again with other bytes. While that frame was in
transfer, the former receiver returned and claimed the first one. The readouts got `saved` for pieces that nobody had saved.

**Cause:** An adoption revoked the open attempt and became the frame's outcome. A sender cannot compare a frame digest with its piece.

**Fix:** A claim waits while the log has that key as an unsaved frame that is not assigned to the claimant. The same content is then attached, other
content stays as a file, and after a drop the copy is adopted as a late frame.

**Cost:** Such a frame can be dropped and delivered late where it was saved before. An attempt on the claimant itself is still replaced, because it is
normally the one whose save was lost.

**Tests:** `simulation_adoption_beside_other_bytes_in_transfer` and `ClaimArbiterTest.AdoptionWaitsForTheOutcomeOfAFrameInTransfer`, which replaces the
test that required the revocation.
