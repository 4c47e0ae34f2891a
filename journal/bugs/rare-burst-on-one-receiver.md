# A receiver saves a burst of frames (open)

**Found by.** Sweeps of default seeds: 80017818, 80073071, 80073631, 80085883 and 80093636.

**Symptom.** A receiver saves 5 to 11 frames in a window whose share is 1.8 to 7.6.

**Cause.** Not traced.

**Test.** `simulation_known_issue_burst_on_one_receiver`.
