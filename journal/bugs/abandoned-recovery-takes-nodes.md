# An abandoned recovery took the nodes from the one that served them (partly open)

**Found by.** An independent tester, a model, who tried [the order of recoveries](returning-majority-ends-serving-replica.md).

**Symptom.** Two forced recoveries have followed each other, and the replicas of the first return. They reach the nodes 1 s before their peers.

| Result | Runs | Release 0.4.0 |
|---|---|---|
| The abandoned majority took the senders, so the serving replica exited, and a confirmed drain was undone | 4 of 4 | Passes |
| An abandoned replica took only the receivers, and exited. They ignored the other recovery's lower positions, so every frame was dropped until they were restarted | 4 of 4 | Fails too |
| Four abandoned replicas of five reached only the receivers. Three elections gave them the higher positions, and their views made the holders delete 5 frames' last backups | 3 of 3 | Not run |

**Cause.** Any node's point that a leader lacks began a restoration, which continues above that point. A receiver follows the highest position, and a
sender returns to its preferred replica, so the premise that a sender leaves only a replica that has stopped serving was false. A receiver presented
its point only on a new connection, so the other recovery never learned of a new one.

**Fix.** A sender already ends its subscription when another replica serves it. While at least half of the connected senders have done that with a
point that the log lacks, the leader does not complete a restoration, unless an operator has just forced it. They subscribe again when their replica fails.
A second tester found that a paused sender then kept the leader waiting without end, so a sender counts only while it answers a request within 0.5 s.
A sender that changes its history presents its new point to all replicas, because the former ones may only be paused.
A receiver presents its point to all replicas after a restoration, marked as served: a log that lacks it sends no more views, and begins no
restoration. When the receiver loses a replica, it presents the point again without that mark.

| Rejected | Why |
|---|---|
| A served sender ignores the snapshots of another history | The receivers would still follow the higher positions, so nothing is built until the replicas meet. |
| A receiver presents each new point without the mark | Two recoveries that cannot reach each other would restore above each other in turn. |

**Cost.** One more subscription of each node after a restoration.

**Open.** Only a served sender shows that another recovery is in use.

- Abandoned replicas that reach no sender restore above the point that a receiver presents on a new connection, as after a replica's restart, and the receivers follow
  them. They delivered 5 frames from their backups, of which the surviving log never learned: its frames waited for `holders`, and its report stayed incomplete. That showed
  in 2 of 2 runs with the fix, and in release 0.4.0. The abandoned majority need not have been forced itself.
- The only sender of a cluster can return to an abandoned recovery that has its preferred replica as the leader: 2 of 18 random runs.

**Tests.** `AbandonedRecoveryTest` and `ConnectedReplicasGetThePointThatFollowsALoss`. `KnownIssueOneThatReachesNoSenderTakesTheReceivers` is an
expected failure for the first open case: once the receivers have followed, the serving recovery builds no frame.
