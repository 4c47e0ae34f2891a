# Restarted holders ignore their backups after a recovery from a log without a token

**Found by:** an independent tester, a model, in seeded random upgrades and restores. The new token was a known cost of
[bug-backups-on-forgotten-holders.md](backups-on-forgotten-holders.md), which the manual did not state.

**How it showed:** Three frames had only their backups left. The holders restarted, and a recovery was forced from the copy that the upgrade from 0.2.0 had made.
The frames stayed pending, and the holders logged the intact files as `other_backup_files`. After the runbook's recovery from empty logs, the frames ended as
`unknown` and were not delivered (3 of 3 runs each). Without the holders' restart, all were delivered. Release 0.2.0 delivers them after a recovery from its copy,
but not from empty logs.

**Cause:** Such a log has no token, so `BeginTerm` creates one. Only a receiver process that had kept running presented its previous token.

**Fix:** A receiver's journal stores its token, and its subscription and registration present it.

- A name without a token gets the stored one if the log had no token at a forced recovery, or has that name from an earlier release.
  A new cluster ignores it, so a data directory that was not emptied gives no access to an earlier cluster's files.
- At a forced recovery, a log without a token adopts that of the subscribed receivers if they agree. That serves a holder whose
  data directory was on tmpfs and is lost in a reboot.

**Rejected:** Deriving the token from the state of the 0.2.0 log needs no journal. But a test stand that rehearses the upgrade on a copy of that
log would get the production cluster's token.

**Cost:** One field in the receiver's journal, the snapshot and two commands. Data of 0.1.0 and 0.2.0 is read as before. A rollback already needs
the schedulers' copies and empty data directories.

**Limit:** A holder without a journal still gets a new token if the recovery was not forced, or no receiver with a journal was present for it.
If no receiver has a journal, nothing tells the cluster from such a test stand. The files remain in the backup directories.

**Test:** `test_holder_delivers_its_backup_after_a_recovery_from_empty_logs`. Since [digests](../stored-identity.md) identify the files, it needs no journal.
