# A save that only an absent receiver knows (open)

**Found by:** the manual lists it as a limit. [recovery-with-absent-receiver.md](recovery-with-absent-receiver.md) has the cases that are fixed.

**How it shows:** A recovery loses a save that no sender has recorded, and its receiver is absent. The senders release their pieces as
`unknown`, so that receiver has the only copy. If the senders have also lost their record of the attempt, the frame is built again, and may
be delivered twice.

**No protocol removes both effects.** The present nodes have the same state in three histories:

1. The attempt never completed.
2. It was saved, and the receiver has delivered the frame.
3. It was saved, and the receiver is destroyed before a delivery.

To deliver the frame from the pieces is a second delivery in 2. Not to deliver it loses it in 3. To wait for the receiver never ends in 3,
and one held piece stops a readout's ring. After a rollback that no present node can notice, history 1 is also an ordinary receiver failure,
in which the frame must get an outcome within 2 s and the pieces must be freed.

**What is possible, and not built.** After a *forced* recovery, each sender could write its sent pieces with the outcome `unknown` to files,
which would turn the loss in 3 into manual work. The present `quarantine_piece` does not suit that:

- Every forced recovery under load would write the frames in transfer, by the sizing about 90 pieces of 9 MB on each sender, in its event
  loop. A full data directory ends the sender at every start.
- No command builds a frame from such files.
- A sender cannot tell this `unknown` from that of an archived run or a provisional stop.

A readout is never told `saved` for such a frame, unless its sender has lost the journal but kept the buffer.

**Test:** `SenderTest.KnownIssueSentPieceIsReleasedAlthoughAnAbsentReceiverMayHaveTheOnlyOtherCopy`, a strict expected failure.
