# An earlier cluster's backups are delivered after a recovery from empty logs

**Found by:** an independent tester, a model. [Storing the token in the journal](recovery-changes-backup-token.md) caused it.

**How it showed:** A cluster was replaced by a new one with the same `cluster_id`. One holder stayed down, and its data directory was not emptied,
although the manual requires that. The new cluster had four frames of run 1 with only their backups left, and its senders had restarted twice.
A recovery was forced from empty logs while those backups' holders were down or paused, and the earlier holder started before them.
Workers got the earlier cluster's bytes for two or three of the frames, the report counted those as reconstructed, and the real ones were not
delivered, against P2 and P7 (5 of 5 runs). With an emptied data directory, all four had the right bytes. So they had if their holders were present.
Before the fix, paused holders delivered all four, restarted ones none, and no worker got wrong bytes.

**Cause:** Once `recovered_copy_token` is set, `select_copy_token` accepts any `stored_copy_token`, at any later time, even if the other receivers
agreed on another. `RestoreBackup` trusts every file that a holder reports. A run that is restored from a checkpoint has no start position
that would exclude the file, as for [a late frame](late-frame-enters-restored-run.md).

**A fix that was undone (bf40320):** A forced recovery adopted the token of a majority of the present receivers' journals, and ignored all other
stored ones. Another independent tester, a model, showed that this replaces valid tokens: after two recoveries from empty logs, or with a tie,
a saved frame was not delivered, and a late holder could still serve the earlier cluster's bytes.

**Fix:** The senders' journals restore each frame with its [digest](../stored-identity.md), and a file with another is not its backup.

**Test:** `test_earlier_cluster_backup.py`.
