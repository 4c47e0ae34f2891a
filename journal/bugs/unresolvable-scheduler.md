# One scheduler name that did not resolve kept the receivers from reconnecting

**Found by.** An independent tester, a model.

**Symptom.** After a restart of the other two schedulers, no receiver had reconnected after 30 s, and every frame was
dropped.

**Cause.** A receiver without any link dials the replicas in turn, and a failed attempt passes the turn on. A dialer
without an address made no attempt, so it never failed. A paused replica kept the turn for the 5 s of the handshake
timeout.

**Fix.** An attempt that is due without an address counts as timed out. Whatever keeps the turn, every replica is dialed
again after 1 s.

**Cost.** None while a receiver has a link.

**Tests.** `ReplicaLinksTest.AReplicaWithoutARoute*` and `APausedReplica*`.
