# Moves reset the exits that only the total limit bounds

**Symptom.** An independent tester, a model, found it. A frame crashed workers that had several threads,
or that took their receiver with them. It moved 25 times, ended 26 workers, and never failed.

**Cause.** A shared last delivery was counted only in the slot table, and an exit together with the
receiver only in the buffer. A move forgot both.

**Fix.** Both add to `DeliveryCounts::refetch_count`, which the log keeps and the same limit bounds: the
first at the exit, the second when the owner confirms a fence. The limit is now checked without a
refetch too. Adding at every start was rejected: a restart loop would count one delivery many times.

**Cost.** No format changes, so the field counts more than its name says. If a move is cancelled and the
owner restarts, the next fence adds the same exits again.

**Test.** `copies_test.cpp`: `ExitsWithSeveralFramesAddUpAcrossMoves`,
`ExitsWithTheReceiverAddUpAcrossMoves`.
