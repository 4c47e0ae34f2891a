# A frame fails before it has exhausted its owner (open)

**Found by.** A sweep of default seeds: 80024789, 80030731, 80087014 and 80094369.

**Symptom.** In the first, a frame ends every worker that gets it. It returns to a receiver that still has it in a spare slot, ends two more workers there,
and is recorded as failed. The simulator's checker requires more deliveries on that owner. The frame is in its file.

**Cause.** Not traced further.

**Test.** `simulation_known_issue_frame_fails_before_its_last_delivery`.
