# A stalled fetch from the senders cannot move (open)

**Found by:** an independent tester, a model.

**How it showed:** an owner restarted without its buffer and its data link, while only the senders could supply the frame. A move began
every 12 s, and was cancelled after 2 s without a byte. The frame is not lost, but waits until the link works, or the owner is stopped and retired.

**Cause:** `DecisionStream::append_events` omits the assignment of every move, because a move used to copy only from the owner.

**Fix:** not attempted. The senders' snapshot, their journal and `Leader::handle_unserved_attempt` must also learn of a move's attempt.

**Test:** `DecisionStream.KnownIssueSendersDoNotLearnOfAMoveThatNeedsTheirPieces`, an expected failure.
