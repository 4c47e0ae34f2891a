# The senders deleted a saved frame's pieces if its receiver and one sender missed the recovery

**Found by:** the analysis of [the case with all senders present](save-known-only-to-absent-receiver.md).

**How it showed:** A recovery loses a save that no present sender has recorded. The receiver and one sender are absent. The other senders released
their pieces as `unknown`, so that receiver had the only copy. So they did beyond a sender's first 4,096 sent pieces.

**Cause:** A restoration treated a sender that did not answer like one that lacks its piece, and a sender's answer was one bounded message.

**Fix:** A sender answers in as many parts as it needs. If no answer shows a frame to be incomplete, but the restoration cannot restore it,
the state lists it in `unverified_frames`. Every snapshot has that list, so each sender that has sent its piece, also the one that returns,
writes it to a file before it releases it. This also covers the open attempts of a stopped run, and of a history that does not extend the log.

| Rejected | Why |
|---|---|
| Restore it as a saved or late frame that waits for the sender | The absent sender may have told its readout of a drop. If it never returns, frames that were never saved block every ring until `tfb abandon`. |
| Hold the pieces for some time first | It only lengthens the restoration's wait for absent nodes, and still needs the files. |

**Cost:** About 90 files of 9 MB on each sender, written in its event loop. That was the reason against files before, but a run with an absent
sender builds no frame meanwhile. As for a conflicting frame, no command builds
a frame from these files: unless the receiver returns, the operator has to collect them. The state keeps the latest 4,096 ranges.

**Without space for the files:** At first the sender exited, as it does for a saved frame. An independent tester, a model, showed that this stopped
the run after a recovery with an absent sender that had lost no save. The second version released the pieces, which could be a last copy. The sender
now reports their outcome, holds them, and retries once a second. A word in the piece's record marks it, so a restart neither releases it nor sends it
for another run with the same id. That word needs no space, which a marker file would. The cost is that such a piece blocks a readout's ring until the
operator frees space; a readout with loans only has less buffer. `test_sender_holds_an_unverified_piece_until_it_can_write_its_file` replaces the test
that required the release.

**Still open:** No command builds a frame from the files. `KnownIssueFrameIsNotDeliveredIfOneSenderIsAbsent` is the expected failure.

**Tests:** `UnrecordedSaveTest.EverySenderKeepsItsPieceAsAFileIfOneOfThemIsAbsent` and `SenderTest.ListsItsSentPiecesInParts`. The simulator's
`last copy` check had exempted a sender that never learned of the save, and no longer does.
