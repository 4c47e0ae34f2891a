# Several medium stalls of all replicas drop frames and name healthy senders (partly open)

**Found by:** An independent tester, a model.

**How it showed:** All replicas were paused three times for 0.7 s, with 4 ms in between. In 5 of 5 runs, 33 to 64 of 900
frames were dropped, and named senders. Release 0.2.0 dropped none. With gaps of 10 ms no sender was named, and with 2
ms release 0.2.0 fails too.

**Cause:** Of the names: only the longest stall counted as the leader's, not their sum. Of the drops: at the first check
after a stall, the statuses were still in the leader's queue, so all looked overdue. That is the sign of a
[CPU overload](cpu-overload-collapse.md), which keeps the window near its recent mean for 10 ms. In a gap of 4 ms, a
traced leader opened 4 attempts for a backlog of 70 frames. Release 0.2.0 has no such limit.

**Fix:** `FarmMonitor` keeps the stalls of one drop age and adds them up, so such drops are `scheduler_unavailable`. The
first check after a stall beyond the sender timeout no longer limits the window. The next one, 5 ms later, does.

| Gap between three simulated stalls of 0.7 s | 1 ms | 2 ms | 3 ms | 4 ms |
|---|---|---|---|---|
| Drops before, 8 seeds | 23 to 24 | 18 to 21 | 13 to 18 | 3 to 13 |
| Drops after, 5 seeds | 0 | 0 | 0 | 0 |

Real clusters had two series of three stalls in each run of 900 frames. With gaps of 2 to 7 ms, five runs dropped 66, 72,
0, 62 and 76 frames before, 0, 25, 0, 0 and 51 after, and 0, 0, 26, 0 and 0 with release 0.2.0. With gaps of 0.2 to
3.4 ms, three runs dropped 83, 38 and 41 before, and 0, 51 and 54 after. The remaining drops were not traced; a gap must
be long enough to read the statuses and commit the assignments.

**Cost:** If the senders are short of CPU too, the leader can fill its whole window in the 5 ms after such a stall. It
already did so if it read their statuses before its first check. This was not measured.

**Tests:** `DropAfterSeveralMediumStallsNamesNoSender`, `OverlappingStallsCountOnce`,
`BacklogIsAssignedBetweenStallsThatTogetherExceedTheDeadline`,
`StatusesThatStayOverdueAfterAStallOfTheLeaderLimitTheWindow`. `test_run_finishes_after_repeated_stalls_of_all_replicas`
has the real case, which dropped 26 frames in 2 of 20 runs on busy CPUs. `KnownIssueBacklogIsNotAssignedInAShortGapBetweenReplicaStalls` is the expected
failure. Its gaps last 0.4 ms, because a simulated replica needs no CPU time.
