# `tfb capacity` did not change the worker timeout

**Found by.** Two independent testers, both models.

**Symptom.** After the capacity was corrected to workers that need 8 s, they were named as hung after 5 s, and `tfb
retire` accepted their receiver.

**Cause.** The receiver computed the timeout from its cluster file, and never learned the capacity in the log.

**Fix.** The view carries that capacity. The other users of a capacity already read the log's.

**Cost.** Eight bytes per view.

**Tests.** `ReceiverTest.TheWorkerTimeoutFollowsTheCapacityInTheLog`.
