# Holders deleted the last backups after a power loss with old replica disks

**Found by:** An independent tester, a model.

**How it showed:** Every journal was on tmpfs and lost, and the replicas had disks from before the run. They recovered
by themselves, and the holders deleted all backups of five saved frames. A forced recovery from the same disks delivered
them.

**Cause:** Only the journal told the leader which positions a receiver knew. A backup's name has one too, but the
receiver deleted every file that its view did not list.

**Fix:** A receiver keeps the files that it finds at its start until a view lists them or a replica confirms that the
log has their positions. A position that the log lacks starts the restoration, and the holder then delivers the frame.

**Cost:** Obsolete files are deleted one round trip later.

**Tests:** `test_backup_is_delivered_although_no_journal_shows_the_lost_decisions`.
