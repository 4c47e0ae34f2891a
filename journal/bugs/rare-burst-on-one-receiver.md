# A receiver saves a burst of frames (open)

**Found by.** Sweeps of default seeds: 80017818, and 71004009 at `f357b9e7`.

**Symptom.** A receiver saves 6 frames in a window whose share is 2.13, or 7 for 3.00.

**Cause.** Not traced.

**Test.** `simulation_known_issue_burst_on_one_receiver`.
