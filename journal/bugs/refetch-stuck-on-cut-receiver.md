# A saved frame stayed with an owner that could not fetch it

**Symptom.** An independent tester, a model, found it. `tfb retire` gave frames to a receiver whose data
link was down. They waited for `transfer` as long as it was, beside six healthy receivers.

**Cause.** Only the source of a stalled fetch was changed, and a move needed the frame in the owner's
slot.

**Fix.** Such a frame moves with the cause `fetch_stalled`. The target fetches it from the owner's
source, and the owner confirms that it lacks the frame. Taking the frame away without a confirmation was
rejected: it needs a second kind of owner change in every reader of the ledger.

**Cost.** A new cause in `frame_returned` records. The frame waits about 10 s first.

**Test.** `stalled_fetch_test.cpp`.
