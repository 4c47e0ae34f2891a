# A repeat of `ledger archive` accepted a damaged names file in its pending copy

**Found by:** an independent tester, a model.

**How it showed:** One bit of the pending copy's `INDEX.names` flipped. The repeat succeeded and removed the replica's intact file,
and the archive had `receiver#0`.

**Cause:** `verify_archive` compared only the segments.

**Fix:** It refuses a damaged names file before anything is removed. An absent one is accepted, since the error offers to move it
away. A command that is not interrupted still syncs that file without reading it back.

**Open:** With [an absent file](bug-archive-repeat-accepts-absent-names.md), the repeat still removes the replica's intact one.

**Test:** `InterruptedArchiveTest.RepeatRefusesADamagedNamesFileInTheCopy`.
