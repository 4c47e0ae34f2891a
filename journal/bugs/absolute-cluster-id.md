# A `cluster_id` that begins with a slash replaces the backup directory

**Found by:** an independent tester, a model.

**How it showed:** All backups were outside `$TFB_BACKUP_DIRECTORY`, at the path that the id spelled. `../` has the same effect.
An id of 4,200 bytes with short components got no backup.

**Cause:** `path / absolute_path` discards its left operand. Only the components' lengths were checked, not the total.

**Failed attempt (2f24ad5, undone):** The id lost its leading slashes, and a receiver that found backups in the path of 0.2.0 at
its start kept that path. Another tester mounted the volume 3 s after the upgraded receivers had started: they chose the new path,
and 0 of 4 saved frames were reconstructed until they restarted. With files in both paths, one set was always unreadable. A real
fix must search both directories. Refusing such ids would stop existing clusters.

**Fix, of the length only:** An id of `PATH_MAX` bytes or more is replaced by its checksum. The attempt's limit of half that would
move the backups of ids that worked in 0.2.0. An id just below the limit, whose whole path exceeds it, still gets no backups.

**Fix of the path:** Such an id is replaced by its checksum too. A receiver writes there, and looks for each file in both paths at
each access, so a late mount works. Failed frames of earlier releases stay where they are.

**Test:** `test_cluster_id_that_is_a_path_stays_in_the_directory`, `test_backups_under_the_path_that_a_cluster_id_spells_stay_usable`,
`test_cluster_id_that_is_too_long_for_a_file_name_gets_backups[path]`.
