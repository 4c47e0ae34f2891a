# A `cluster_id` that begins with a slash replaced the backup directory

**Found by:** an independent tester, a model.

**How it showed:** All backups were outside `$TFB_BACKUP_DIRECTORY`, at the path that the id spelled. An id of 4,200 bytes with
short components got no backup.

**Cause:** `path / absolute_path` discards its left operand. Only the components' lengths were checked, not the total.

**Fix:** The id loses its leading slashes, also for the quarantine directory. One of over half of `PATH_MAX` is replaced by its
checksum. Refusing such ids would have stopped existing clusters. A receiver that finds backups at the path with the unchanged
id keeps that path, so that the files of 0.2.0 stay readable.

**Cost:** Such a receiver moves to the documented path only when it starts without a backup.

**Test:** `test_absolute_cluster_id_is_a_subdirectory_unless_its_path_has_backups`,
`test_cluster_id_that_is_too_long_for_a_file_name_gets_backups[path]`.
