# `diagnose` named a healthy sender for a receiver that was cut off from all senders

**Found by.** `test_partition_is_diagnosed`, which failed once in repeated runs.

**Symptom.** The partition began when the receiver had all pieces of a frame but one. For the whole fault, the finding
named that one sender, with the receiver as its peer.

**Cause.** The receiver got no further frames, so it never used its other connections, and reported them as working.

**Fix.** When a sender becomes unreachable, the receiver tests four other connections, and all if one of those fails.
Testing all at once was rejected: a dead sender would cause 336,000 packets at the full shape, just before its backlog.

**Cost.** Four small packets per receiver when a sender becomes unreachable.

**Test.** `RepairTest.IdlePathsAreTestedAfterAnotherHasFailed`.
