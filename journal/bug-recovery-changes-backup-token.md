# Restarted holders ignore their backups after a recovery from a log without a token (open)

**Found by:** an independent tester, a model, in seeded random upgrades and restores. The new token is a known cost of
[bug-backups-on-forgotten-holders.md](bug-backups-on-forgotten-holders.md), which the manual does not state.

**How it showed:** Three frames had only their backups left. The holders restarted, and a recovery was forced from the copy that the upgrade from 0.2.0 had made.
The frames stayed pending, and the holders logged the intact files as `other_backup_files`. After the runbook's recovery from empty logs, the frames ended as
`unknown` and were not delivered (3 of 3 runs each). Without the holders' restart, all were delivered. Release 0.2.0 delivers them after a recovery from its copy,
but not from empty logs.

**Cause:** Such a log has no token, so `BeginTerm` creates one. Only a receiver process that has kept running presents its previous token.

**Fix:** Not attempted in code. Accepting any token after a forced recovery would serve another cluster's backups. A safe fix needs durable proof
on the holder that the files are this cluster's, which changes a stored format. The files remain in the backup directories.

**Test:** `test_forced_restoration.py`: `test_restarted_holder_delivers_its_backup_after_a_recovery_from_empty_logs`, a strict expected failure.
