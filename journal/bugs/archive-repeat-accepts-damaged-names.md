# A repeat of `ledger archive` accepted a damaged names file in its pending copy

**Found by:** an independent tester, a model.

**How it showed:** One bit of the pending copy's `INDEX.names` flipped. The repeat succeeded and removed the replica's intact file,
and the archive had `receiver#0`.

**Cause:** `verify_archive` compared only the segments.

**Fix:** It refuses a damaged names file before anything is removed. The error offers to move it away, and
[a later fix](archive-repeat-accepts-absent-names.md) then restores it from the replica.

**Test:** `InterruptedArchiveTest.RepeatRefusesADamagedNamesFileInTheCopy`.
