# A saved frame waited without bound if its owner returned with a smaller buffer

**Found by.** An independent tester, a model.

**Symptom.** The frame waited for `transfer` beside idle receivers that fit it, and `tfb retire` refused the running owner.

**Cause.** The owner keeps such a frame missing, or has no slot for it. `FrameMover` moved only a fetch that had begun.

**Fix.** A frame that its owner reports as missing despite an open attempt, or as unplaced, moves after `frame_deadline` if a copy is
available. The leader names the source, because the owner may have no attempt.

**Cost.** An owner's frames move one at a time.

**Tests.** `SavedFrameOwnerTest.FrameMovesFromAnOwnerWhoseSlotsHaveBecomeTooSmall` and `FrameMovesFromAnOwnerThatHasNoSlotLeftForIt`.
