# A second sender's and the leader's failure in one sender outage drop a frame (open)

**Found by.** A review of the documented limits, by a model.

**Symptom.** A frame is [assigned during one sender's outage](../consecutive-outages.md). A second sender delivers its piece and stays
down, and the leader fails. The frame is dropped as `missing_piece`, although its receiver could complete it.

**Cause.** The receiver dials the returned sender, and the frame can be saved, only after the leader has committed the frame's size.
Only the previous leader knew the size of the second sender's piece.

**Fix.** Not attempted. The early assignment could store the senders whose pieces it covers and the sum of their sizes, which
changes the log. The receiver's report cannot replace that: it has only the aligned sum of the pieces so far.

**Tests.** `KnownIssueFrameIsDroppedIfTheLeaderFailsToo` is an expected failure; `SecondOutageTest.FrameIsSaved` is its control.
