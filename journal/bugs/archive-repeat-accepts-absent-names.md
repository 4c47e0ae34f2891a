# A repeat of `ledger archive` accepted a pending copy without its names file

**Found by:** an independent tester, a model. Release 0.2.0 has no such file.

**How it showed:** The pending copy's `INDEX.names` was removed; the [refusal of a damaged one](archive-repeat-accepts-damaged-names.md)
offers to move it away. The repeat succeeded and removed the replica's intact file, and the archive had `receiver#0` (2 of 2 runs).

**Cause:** `verify_archive` accepted an absent file, and did not copy the replica's file again. Also, no names file was read back
before its source was removed, unlike the segments.

**Fix:** Once the segments have shown that the copy is of this ledger, a repeat writes the replica's names into a copy that has none.
Each names file, in the archive and in the replica, is read back from the disk after its sync. If that fails, the command keeps the previous one.

**Cost:** Two small reads per command.

**Tests:** `ArchiveTest.RepeatRestoresTheNamesFileOfTheCopy`, `RemovesNothingIfAWrittenNamesFileIsUnreadable`,
`test_repeat_restores_the_names_file_of_its_copy`.
