# A second forced recovery admitted replicas with lost entries

**Found by.** An independent tester, a model.

**Symptom.** After the survivor had been forced twice, the lost replicas joined, and their ledgers were cut from 1,400
to 718 saved frames.

**Cause.** The log knew only its latest forced recovery, whose last kept entry was in the first forced term, and so
above every older entry.

**Fix.** The log keeps all its forced recoveries, and a returning replica checks its end against each that it has
missed.

**Cost.** `consensus.log` has format version 2, and a status between replicas carries the list. A log of version 1 knows
only its latest recovery.

**Tests.** `RepeatedRecoveryTest.AReplicaWithEntriesThatTheFirstRecoveryLackedIsRefused` and
`ReplicasWithoutLostEntriesJoinAfterEachRecovery`.
