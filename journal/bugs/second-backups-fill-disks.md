# Second backups could fill the disks, so that later frames got none

**Found by:** The developer, a model, while removing the limit on a holder's backups.

**How it showed:** Not seen on the programs: without the limit of 256, a small disk has the same effect as that limit.

**Cause:** The order of first and second backups held only among the frames that were due at once.

**Fix:** A holder reports a full disk as such. When a frame's first backup has failed twice, the leader discards second
backups of that holder as `displaced`, and gives it no second one for 7 s. The state refuses that unless the other
copies are on two hosts.

**Cost:** Such a frame has one backup until there is space again.

**Tests:** `FirstBackupsTakeTheDiskSpaceOfSecondOnes` in `tests/unit/scheduler/copies/backup_rules_test.cpp`.
