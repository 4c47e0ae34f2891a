# An adoption made the senders report other bytes as saved

**Found by:** seed 125 of the recovery profile, once it [repeated frame ids](../recovery-profile.md#repeated-frame-ids).

**How it showed:** The replicas and all senders lost a frame's save, and the readouts published its id again with other bytes. While that frame was in
transfer, the former receiver returned and claimed the first one. The readouts got `saved` for pieces that nobody had saved.

**Cause:** An adoption revoked the open attempt and became the frame's outcome. A sender cannot compare a frame digest with its piece.

**Fix:** An adoption waits while the log has that key as an unsaved frame. The same content is then attached, other
content stays as a file, and after a drop the copy is adopted as a late frame.

**Cost:** Such a frame can be dropped and delivered late where it was saved before.

**Failed attempt:** At first an attempt on the claimant itself was still replaced. A returning receiver can be given the new frame before its claim
is read: 4 failures in sweeps of `recovery` and `recovery-extents`, such as seed 93040181.

**Tests:** `simulation_adoption_beside_other_bytes_*` and `ClaimArbiterTest.AdoptionWaitsForTheOutcomeOfAFrameInTransfer`, which replaces the
test that required the revocation. `AdoptionWaitsForAFrameInTransferToTheClaimantWhichHasOtherBytes` has the attempt on the claimant.
