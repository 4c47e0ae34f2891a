# Listing new replicas first left all of them recovering

**Found by.** An independent tester, a model.

**Symptom.** After growing to five with the old replicas at other positions, no leader was elected, and the logs
repeated "a message is malformed".

**Cause.** A process resumed the Raft id of its restart record, which contains its former index.

**Fix.** A replica records its index in its data directory, and refuses to start at another one, with a message that
says what to do. Accepting the order would be wrong: the ledger and the addresses of `replica replace` name replicas by
index. An id of another index is never resumed, so a directory of release 0.2.0, which lacks the file, recovers.

**Cost.** The schedulers cannot be reordered; after a reboot that had worked by accident.

**Tests.** `test_new_position_is_refused_and_the_former_order_still_starts` and `ReorderedReplicaTest.*`.
