# The manual's rollback left backups, whose frames were delivered again

**Found by.** An independent tester, a model.

**Symptom.** After the rollback to 0.4.0, 1 to 6 reconstructed frames were delivered again, marked, in 6 of 6 runs in which a holder was down at their release.

**Cause.** The procedure emptied each data directory, but not the backup directories. The earlier release's log lacks those frames, so it adopts their files.

**Fix.** Step 4 of the rollback empties the backup directories too. No code has changed, so there is no test.
