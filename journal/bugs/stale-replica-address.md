# A node returned to a replica's previous address for good

**Found by.** An independent tester, a model.

**Symptom.** A replica moved twice. A node whose cluster file had received only the first move dialed that address for
ever after its restart.

**Cause.** Any change of the file since the node had stored the address counted as a later edit, which outranks the log.

**Fix.** The node also stores the addresses of earlier moves. A file that lacked the latest move, and now has one of
those, is not edited. Stored addresses now survive a growth of the replica count, and a node dials a new address at
once, also while a paused process keeps the old connection open.

A second tester showed that a node which was down during the first move still took it for an edit. Replicas now send
the earlier addresses with the latest one.

**Rejected.** Never passing an edit on to other nodes would end a replica that gets an empty disk at an edited address.

**Cost.** `replica_addresses` has format version 2.

**Tests.** `ReplicaDirectoryTest.AClusterFileWithAnEarlierMoveIsNoEdit`, `NodeThatMissedAnEarlierMoveLearnsThatItIsNoEdit` and
`KeepsAnEditWhenReplicasAreAdded`;
`ReplicaLinksTest.AMovedReplicaIsDialedWhileItsOldConnectionIsOpen`.
