# A refetch waited for its stall timeout beside a restored backup

**Found by:** a model, in repeated runs of the test of [the backup token](recovery-changes-backup-token.md).

**How it showed:** After a recovery from empty logs, the frame reached its new owner 2.7 s late, and the test failed in 7 of 22 runs.

**Cause:** The first receiver to register got the frame before any holder had reported its file. The attempt asked the senders for pieces that
they had released, and its source changed only when it counted as stalled.

**Fix:** When the log takes a backup back, such an attempt changes to that holder at once.

**Cost:** None.

**Test:** `test_holder_delivers_its_backup_after_a_recovery_from_empty_logs`, which shows it only if the first receiver gets the frame.
