# A run accepted a sender that no receiver reached

Found by an independent tester, a model. With a data port that refused connections, or a sender that the
receivers' cluster files lacked, the command succeeded and every frame was dropped.

**Cause.** A receiver reported only the senders whose dial had timed out, and the leader took every other one
as reachable.

**Fix.** A report also lists the closed connections and the receiver's sender count. A path counts only while
it is open, by a report that is newer than the sender's registration.

Marking a refusing sender as unreachable was rejected: that ends the idle redial delay, so all receivers would
dial a restarting sender at once.

**Cost.** After a sender's restart, these commands wait until the idle receivers have dialled it again.

**Tests.** `CommandEvidenceTest.SenderThatRefusesConnectionsJoinsNoRun` and
`SenderThatTheReceiversFilesLackIsNotIncluded`.
