# The senders released a frame whose save only an absent receiver knew

**Found by:** the manual listed it as a limit. [recovery-with-absent-receiver.md](recovery-with-absent-receiver.md) has the related cases.

**How it showed:** A recovery loses a save that no sender has recorded, and its receiver is absent. The senders released their pieces as
`unknown`, so that receiver had the only copy.

**Cause:** The present nodes have the same state in three histories:

1. The attempt never completed.
2. It was saved, and the receiver has delivered the frame.
3. It was saved, and the receiver is destroyed before a delivery.

The restoration chose the answer that loses the frame in 3. The first analysis called that unavoidable, because a delivery is the second
one in 2. But the guarantees allow a second delivery of such a frame, and a loss is worse.

**Fix:** Before it plans, the leader asks each sender for the pieces of open attempts that it has sent completely and still holds, with
their checksums. If every sender of a frame has one, no readout has been told of a drop, and the pieces are a whole copy. The leader
computes the digest from them and restores an ordinary saved frame. A receiver fetches it and marks the delivery. The absent receiver's copy
has the same digest, so it is attached or deleted when it returns.

| Rejected | Why |
|---|---|
| Restore every frame in transfer as saved | A sender that had not seen the attempt may have told its readout of a drop |
| A frame that is saved only once its fetch succeeds | A third state for every reader of the ledger, and for backups |
| Write the pieces to files | About 90 pieces of 9 MB in each sender's event loop, and no command builds a frame from them |

**Cost:** One more round trip in a restoration that has frames in transfer. A connected sender that does not answer delays it by up to
3 s after a forced recovery, and by 0.5 s otherwise. Frames that were sent but not saved are now delivered, marked; they were `unknown`.

That fix left [an unmarked second delivery](cut-off-receiver-delivers-unmarked.md), and the case of [an absent sender](absent-sender-and-receiver.md).

**Tests:** `UnrecordedSaveTest`. The recovery profiles of the simulator accept such a save only if its digest is that of the sent pieces of
all senders of one published frame, none of which has reported a drop.
