# A run accepted a sender whose idle data link had failed

**Found by:** An independent tester, a model.

**How it showed:** `run start` and `--include` succeeded for 150 s after the fault, and every frame was dropped.

**Cause:** An open connection counted as a working path, and an idle one closes only when its keepalive has failed nine
times.

**Fix:** A command that would otherwise succeed first asks every ready receiver, through the log, to test its paths, and
waits for all answers. A test counts only for the request that caused it. A shorter keepalive was rejected: it narrows
the window without closing it, and costs packets all the time.

**Regression:** A second tester ran two `--include` commands at once. Each replaced the other's test, and both timed
out. They now share a test of both senders; `ConcurrentRequestsShareOnePathTest`.

That tester also found that `--exclude A --include B` tested no receiver if none reached A. Only the senders that stay
now exempt a receiver; `UnreachableSenderDoesNotReplaceAnother`.

Testing all 336,000 paths of the full shape starved the senders on 4 cores, so that `run start` timed out. A start now
tests a few paths of each node, which finds a failed link but not every single failed path; a frame survives such a path
by a retry. `RunTest.LargeFarmTestsEveryPathOnlyAfterAGroupHasFailed`.

The refusal then named only the few receivers that had tested the failed sender, so it now names that sender too.

**Cost:** One small packet per tested connection, and its acknowledgement: 5,600 at the full shape. A start waits for a
commit and 20 ms, and 1 s more if a path has failed.

**Tests:** `test_idle_data_paths.py`, `CommandEvidenceTest.EachStartWaitsForItsOwnPathTest` and
`PathTestOfAnEarlierRequestIsNoEvidence`.
