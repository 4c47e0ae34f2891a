# A forced recovery reported a frame as saved that no receiver could have saved

**Found by:** an independent tester, a model, in 3 of 3 runs each, as regressions from [the restoration of sent frames](save-known-only-to-absent-receiver.md).

**How it showed:** Every readout got `saved` for a frame in transfer that had a piece with a wrong supplied checksum, which was never delivered.
So they did for a frame that a late piece had made larger than every slot, which then waited for ever.

**Cause:** "Every sender has sent its piece and holds it" stood in for a save. A receiver checks two more facts: the checksums, and the size.

**Fix:** The restoration checks both. A sender reads a piece before it lists it, unless this process has computed its checksum; that also covers a
piece that a power loss has damaged. The frame must be no larger than its assignment's recorded size, or fit a receiver of its run that the log
knows. Otherwise its outcome is `unknown`. If only the size is in doubt, a receiver that the log lacks may have saved it, so the senders
[keep their pieces as files](absent-sender-and-receiver.md).

| Rejected | Why |
|---|---|
| Every such frame is `unknown`, with files | The ordinary case would again need an operator to collect the pieces. |
| Only the known receivers' slots count | A survivor's log can precede every registration. |
| Read every piece | About 90 pieces of 9 MB in each sender's event loop, for checksums that this process has just computed. |

**Cost:** That read, once in a restoration, with supplied checksums or after a sender's restart. It was not measured at full size. A sender that
misses the leader's timeout counts as absent, so the frames become files.

**Tests:** `SentFrameTest`, and `PieceIntegrityTest.SentPieceHasNoChecksum*`.
