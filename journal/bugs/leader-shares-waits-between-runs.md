# A wait described another run, and one run's frames took every extent request

**Found by.** A model, by reading the members that the leader shares between runs.

**Symptom.** Not seen on the real programs. Once a stopped run's partition was reused, `--wait` awaited the boundary of the default run, and
reported its end. Sixteen waiting frames of one run kept those of another from reserving extents.

**Cause.** The wait fell back to the default partition. The limit of the requests was one for all runs.

**Fix.** A wait reads only its own run. Each run has its own limit, in `FrameMover` and in `FrameRequeuer`.

**Cost.** None.

**Tests.** `SavedFrameOwnerTest.WaitForAStoppedRunDoesNotDescribeTheRunThatHasItsPartition` and
`WaitingFramesOfOneRunLeaveExtentRequestsForAnother`.
