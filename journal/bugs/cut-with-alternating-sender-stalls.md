# Frames time out if a cut meets alternating stalls of two senders (open)

**Found by.** An independent tester, a model.

**Symptom.** The data paths to 12 of 24 receivers are cut, and two senders stall in turn for 0.65 s. 1 to 4 of 750 frames are dropped avoidably as
`transfer_timeout`: in 4 of 9 runs of `1fe9179a`, 2 of 9 of `f357b9e7`, and 0 of 3 of release 0.4.0.

**Cause.** Not traced, and no run has left out the cut. There is no test.
