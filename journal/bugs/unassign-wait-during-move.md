# `tfb run unassign --wait` returned while a frame was moving to the receiver

**Found by.** An independent tester, a model.

**Symptom.** The receiver was reported as "in no run, and empty", and delivered a frame of its former run 2 s later.

**Cause.** The wait, and the change of the partition, read only the receiver's own frames. A receiver that was unassigned after its run's
stop also stayed eligible for that run's frames.

**Fix.** `AssignReceivers` cancels the moves to the receiver, whose frames still have their owners. An unassignment also ends its membership
in stopped runs.

**Cost.** The cancelled transfer is repeated to another receiver.

**Tests.** `SavedFrameOwnerTest.UnassignedReceiverGetsNoFrameThatWasMovingToIt` and
`ReceiverThatIsUnassignedAfterTheStopGetsNoFrameOfTheRun`.
