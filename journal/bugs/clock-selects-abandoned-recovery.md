# Wall clocks ordered two forced recoveries, so an abandoned one could end the serving replicas

**Found by.** An independent tester, a model.

**Symptom.** A replica whose clock was 60 s ahead was forced, but not started. A second one was forced, and served with the third. When
the first started, the other two exited and told the operator to move their directories away. The first served alone, without 39
committed `frame_saved` records and a drain. No frame was lost.

**Cause.** `is_newer` in `src/consensus/recovery.cpp` compares `unix_time` first, even against a recovery that a majority has adopted.
[That order](several-forced-replicas.md) was chosen for recoveries that do not know of each other.

**Fix.** Each replica states the support of its recovery: a majority that is in contact and has its entries, a majority that has joined
its membership earlier, or neither. Both follow from the log and the peers' statuses, so the stored format is unchanged. A recovery that
continues another still replaces it. Of two that do not know of each other, a present majority wins. One that has had a majority waits beside
a later one that has not, until either has a present majority. The clocks decide only the other cases.
A majority that has just returned [yields to a later recovery that serves](returning-majority-ends-serving-replica.md).

**Rejected.** To let a former majority win at once. If that majority is lost and an operator forces the third replica, one returning member
would end the cluster that has replaced it.

**Tests.** `CompetingRecoveryTest`, and `test_abandoned_recovery_with_a_later_time_ends_no_serving_replica`. That changes no clock: it forces
the abandoned replica last, which stores the same order of times.
