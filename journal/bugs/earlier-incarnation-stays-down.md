# Running receivers stayed down after a recovery restored their earlier incarnation

**Found by:** an independent tester, a model.

**How it showed:** A recovery was forced from an older copy, and then from a newer one. The receivers had restarted between the copies,
and ran through both recoveries. All of them then counted as down until every scheduler restarted, and each frame was dropped as `no_credit`.

**Cause:** Each process registered again after the first recovery. The second log had its earlier registration, which it adopted.
By then every replica had stored a report with the lost, higher incarnation, and `FarmMonitor` discarded all lower ones.

**Fix:** A registration is lost if its incarnation is above the receiver's current one and the log has passed that position.
Its reports count as older than any other. A follower that is merely behind has not passed the position, so it keeps a new process's report.

The receiver had the opposite error: if a recovery restored a higher incarnation of its process, its data connections kept the
lower one, for which the senders send no piece. It now connects again whenever its incarnation changes.

Senders have neither error: a replica records only the status of the incarnation in its state, and the first test includes them.

**Test:** `EarlierIncarnation.RunningNodesBuildAfterRecoveriesFromAnOlderAndThenANewerCopy` and
`ReceiverTest.DataConnectionsFollowEachRestoredIncarnationOfTheProcess`.
