# A disk from before a rollback joined with another history

**Found by.** An independent tester, a model.

**Symptom.** After an upgrade, a rollback and a second upgrade, one replica got a copy of its directory from before the
rollback. It became a voter with 279 records where the others had 720, and as the leader it changed a final report.

**Cause.** Both starts from the same copy chose the same term, so the abandoned entries matched the leader's by term and
index, and Raft kept them.

**Fix.** The first entry of a recovery has random ids, which identify it. Each log lists its latest 32 recoveries, and
each status has the committed ones. Two logs have diverged if one has reached the term of the other's recovery without
having it. A starting replica that has diverged from the leader, or from most others, exits and keeps its files, and no
recovery joins diverged logs. Two clusters that were bootstrapped with one `cluster_id` differ in the same way.

**Rejected.** A random term for each recovery only makes the collision rarer, and an abandoned log with the higher term
would win the next recovery.

**Cost.** Up to about 500 bytes in each status and snapshot. Recoveries before a snapshot of release 0.2.0 are unknown,
and are not compared.

**Tests.** `DivergedLogTest.*`.
