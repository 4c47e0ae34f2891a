# Automatic exclusion missed failed senders

Found by an independent tester, a model. A sender whose data link was cut stayed in the run, and so did a dead
one if the frames came in bursts.

**Cause.** Only unreported pieces were evidence, and a check without an overdue frame forgot the failure.

**Fix.** A sender also fails while every stalled attempt, on at least two receivers, lacks its piece, and no
frame is saved. A pause of the detector stops the duration and does not reset it.

The first version needed two receivers at the same moment. **Cost.** None.

**Tests.** `ExclusionTest.SenderWithoutDataPathsIsExcluded` and `DeadSenderIsExcludedIfFramesComeInBursts`.
