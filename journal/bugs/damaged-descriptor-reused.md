# A damaged descriptor let a loan overwrite a held piece

**Found.** An independent tester, a model, flipped one bit of a descriptor and restarted the
readout. A frame was saved with the piece of the next frame.

**Cause.** A restarted producer takes the memory of a damaged descriptor as free. The running sender
still had its valid private copy, and no payload checksum yet.

**Fix.** The producer marks every damaged descriptor before it loans memory. After the first
complete read, the sender checks that mark and the sequence number, and makes the piece corrupt if
either has changed. A publication on a descriptor that the sender still holds is read after that
release.

**Rejected.** Reserving the memory in the producer cannot work when the segment list itself is
damaged.

**Cost.** Two loads at a piece's first transfer. The frame of the damaged piece is dropped as
`missing_piece`.

**Tests.** `NoFlippedBitAndProducerRestartGivesAHeldPieceOtherBytes` in
`tests/unit/client/buffer_replacement_test.cpp`.
