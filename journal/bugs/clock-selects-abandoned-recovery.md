# Open: wall clocks order two forced recoveries, so an abandoned one can end the serving replicas

**Found by.** An independent tester, a model.

**Symptom.** A replica whose clock was 60 s ahead was forced, but not started. A second one was forced, and served with the third. When
the first started, the other two exited and told the operator to move their directories away. The first served alone, without 39
committed `frame_saved` records and a drain. No frame was lost.

**Cause.** `is_newer` in `src/consensus/recovery.cpp` compares `unix_time` first, even against a recovery that a majority has adopted.
[That order](several-forced-replicas.md) was chosen for recoveries that do not know of each other.

**Fix.** None yet. Try to store that a majority has adopted a recovery, and prefer it to one that has neither been adopted nor
continues it. The time then decides only the other cases.

**Tests.** `test_abandoned_recovery_with_a_later_time_ends_no_serving_replica`, an expected failure. It changes no clock: it forces the
abandoned replica last, which stores the same order of times. It passes in the opposite order.
