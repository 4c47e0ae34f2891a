# An earlier cluster's backups are delivered after a recovery from empty logs (partly open)

**Found by:** an independent tester, a model. [Storing the token in the journal](bug-recovery-changes-backup-token.md) caused it.

**How it showed:** A cluster was replaced by a new one with the same `cluster_id`. One holder stayed down, and its data directory was not emptied,
although the manual requires that. The new cluster had four frames of run 1 with only their backups left, and its senders had restarted twice.
A recovery was forced from empty logs while those backups' holders were down or paused, and the earlier holder started before them.
Workers got the earlier cluster's bytes for two or three of the frames, the report counted those as reconstructed, and the real ones were not
delivered, against P2 and P7 (5 of 5 runs). With an emptied data directory, all four had the right bytes. So they had if their holders were present.
Before the fix, paused holders delivered all four, restarted ones none, and no worker got wrong bytes.

**Cause:** Once `recovered_copy_token` is set, `select_copy_token` accepts any `stored_copy_token`, at any later time, even if the other receivers
agreed on another. `RestoreBackup` trusts every file that a holder reports. A run that is restored from a checkpoint has no start position
that would exclude the file, as in `KnownIssueLateFrameEntersARestoredRunWithTheSameId`.

**Fix, in part:** A forced recovery adopts the token of a majority of the present receivers' journals, and then ignores all other stored ones.
Without a majority it ignores them all. A stored token still applies if no receiver with a token was present, which is the test's case.
The senders' journals, from which the run is restored, could name its token; that was not tried. The earlier fix stays: its bug lost frames
in the runbook's own procedure, and this one needs a data directory that the manual says to empty.

**Test:** `test_earlier_cluster_token.py`, a strict expected failure with a passing control.
`StoredCopyTokenTest`: `ReceiverOfAnEarlierClusterGetsThatOfTheMajority` and `LogAdoptsNoneOfSeveral`.
