# A repeat of `ledger archive` accepts a pending copy without its names file (open)

**Found by:** an independent tester, a model. Release 0.2.0 has no such file.

**How it showed:** The pending copy's `INDEX.names` was removed; the [refusal of a damaged one](bug-archive-repeat-accepts-damaged-names.md)
offers to move it away. The repeat succeeded and removed the replica's intact file, and the archive had `receiver#0` (2 of 2 runs).

**Cause:** `verify_archive` accepts an absent file, and does not copy the replica's file again.

**Fix:** Not attempted. By the code, copying the replica's file of the same name into the pending copy before the repeat keeps the names.

**Test:** `archive_test.cpp`: `KnownIssueRepeatAcceptsACopyWithoutItsNamesFile`, a strict expected failure.
