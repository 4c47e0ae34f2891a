# A long `cluster_id` prevented backups

**Found by:** A fixer, a model, from an unverified lead.

**How it showed:** With an id of 300 characters, the cluster saved a frame, but it got no backup after the loss of its owner.

**Cause:** The id is a component of the backup and quarantine paths, and a file name has at most 255 bytes.

**Fix:** Such an id is replaced by its checksum in those paths. Refusing it was rejected: existing data directories are bound to their id.

**Cost and limits:** None. No path that could exist changes.

**Tests:** `test_cluster_id_that_is_too_long_for_a_file_name_gets_backups`.
