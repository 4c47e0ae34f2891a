# `replica recover` without `--force` creates a data directory

**Found by:** an independent tester, a model. Release 0.2.0 has the bug too.

**How it showed:** With an absent `data_directory`, the command created it with an `identity` file, printed "unchanged; the log ends at
term 0, index 0" and exited with 0. The runbook says that it changes nothing.

**Cause, by reading:** `run_storage_command` calls `lock_data_directory` also when it only reads the log.

**Test:** `test_recover_without_force_creates_no_directory`.

**Closed in 0.4.0:** see [operator-requests.md](../operator-requests.md). The test is no longer an expected failure.
