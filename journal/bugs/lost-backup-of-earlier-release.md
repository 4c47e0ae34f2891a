# A backup of 0.2.0 is not delivered if its decisions are lost (partly open)

**Partly open:** such a file is now [claimed](../copy-claims.md), and used if the log or the senders have its digest. Otherwise it is kept for `tfb replay`, and counted in `unlisted_backup_count`.
Tested by `FileOfVersion2StaysUnlessTheLogHasItsDigest` and `FileOfVersion2ClaimsNoRunAndIsKeptAndCounted`. `KnownIssueFileOfVersion2IsNotDeliveredIfItsSaveIsLost` is an expected failure. What follows is the earlier state.

**Found by:** An independent tester, a model.

**How it showed:** The replicas were restored from copies that predated a run of 0.2.0, and started with this release.
Holders with empty data directories never delivered the frames of which they had the last copies, in 4 of 4 runs. The
files stayed. No control was run.

**Cause:** By reading: a file without a token is used only if the log lists its attempt.

**Fix:** Not attempted. Such a file names no cluster, and using every one served [another cluster's
bytes](stale-backup-served.md).

**Cost:** None.
