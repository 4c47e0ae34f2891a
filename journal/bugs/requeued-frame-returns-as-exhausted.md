# Open: a requeued frame is returned as exhausted again

**Found by.** A sweep of 6,000 seeds of the simulator's `extents` profile: 6205210 and 6205461.

**Symptom.** A receiver returns a frame as exhausted, although the checker has not seen enough failed deliveries since it became the owner.

**Cause.** Only seed 6205210 was read. A poison frame moves from a receiver as exhausted. Its next owner requeues it, and the leader assigns it to
the first receiver again, which returns it 50 ms later. It is not known whether that receiver or the checker counts wrongly.

**Test.** `simulation_known_issue_requeued_frame_returned_as_exhausted`, as an expected failure.
