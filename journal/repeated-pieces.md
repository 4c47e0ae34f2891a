# Telling a repeated piece from a first one

A sender must give `duplicate_piece` to a repeat, and the frame's outcome to the first piece. Release 0.3.0 had three mechanisms: the
highest key that a restored buffer had sent, the spacing of the 16 highest released keys, and dropped ranges in memory. The first two
guessed, and gave both wrong answers. The third was lost at a restart, and in 2 of 100,000 seeds took a first piece for the repeat of
its own repeat, which had expired earlier under another run id of the series.

| Option | Result |
|---|---|
| Store the dropped ranges in `sender.state` | Not built: it has 4,000 bytes, and alternating drops need a range each. |
| Hold a repeat until the first piece has its outcome | Not built: without a scheduler, the sender does not know that two run ids form a series, and would delay outcomes. |
| Journal every frame that has had an outcome, saved or dropped | Chosen. Consecutive ids are one range whatever their outcomes, and one mechanism replaces three. |

`OutcomeJournal` also stores the highest sequence number that it has recorded. A recovered piece above it is certainly not the recorded
one. One at or below it may be that piece in a restored buffer: it gets the drop reason, which is true of the frame, or `unknown` if the
frame is saved and the buffer has no checksum of a transfer. The entry follows the outcome, so a crash between them errs in the same direction.
A piece is not recorded while an earlier one with its frame id waits under another run id.

The journal only changes what a readout is told. Refusing listed frames when they are read would be simpler, but a stale journal would then discard data.

**Cost:** 1.25 MiB for each sender, and one append per piece. Pieces of a restored buffer that 0.3.0 rightly guessed as `saved` are now
`unknown`. A new buffer numbers its pieces from 1 again, so until it passes the old number, a repeat that is published while the sender is down is not
recognized either. Sparse ids are remembered for 16,384 frames.
