# Repeated test runs fill the disk

**Found by:** CI.

**How it showed:** A third of the way through the `python` stage, almost every test failed in its set-up. The replicas logged
`ledger_write_failed` with `No space left on device`. The same commit had just passed on that machine.

**Cause:** The test clusters of one run leave 11 GB, mostly preallocated buffers, and pytest keeps three runs' directories.
Two passing runs held 22 GB. Build directories and the records of other tests had taken most of the remaining space.

**Fix:** `tests/conftest.py` deletes a passing run's directory when the run ends. A run still needs the 11 GB.

Deleting each test's directory at once would lower that peak, and was rejected. On ext4 with `discard`, such deletions raised the
slowest concurrent `fdatasync` from 9, 13 and 4 ms to 41, 19 and 5 ms in three alternating runs, which could disturb the fault tests.

**Test:** `test_only_a_failed_run_keeps_its_temporary_files`.
