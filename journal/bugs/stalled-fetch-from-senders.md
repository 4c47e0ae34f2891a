# A stalled fetch from the senders could not move

**Found by:** an independent tester, a model.

**How it showed:** an owner restarted without its buffer and its data link, while only the senders could supply the frame. A move began
every 12 s, and was cancelled after 2 s without a byte. The frame waited until the link worked, or the owner was stopped and retired.

**Cause:** `DecisionStream::append_events` omitted the assignment of every move, because a move used to copy only from the owner.

**Fix:** the stream and the senders' snapshot have the attempt of a move from the senders. The owner has no attempt meanwhile, so a piece
still serves one at a time. If a sender lacks its piece, the move is cancelled as before, and the owner's next attempt decides the loss.

**Cost:** none.

**Test:** `MoveFromSendersTest.SendersLearnOfAMoveThatNeedsTheirPieces`.
