# A paged export did not end during a fast run

**Found by:** An independent tester, a model.

**How it showed:** At 10 kHz, `export_ledger()` without `until` fell further behind, by 22 s after 40 s.

A command-line export that was blocked on its pipe during a forced recovery continued in the new history: 45,166 of its 131,450 records, with status 0.

**Cause:** The cursor had no end, so each page ended at the ledger's present end.

**Fix:** The cursor has the position of the first page's end. The last page checks that the ledger still has that position, so a lagging server cannot
end the export early. The command line makes the same check after its last record, and fails if a forced recovery has replaced its range meanwhile.

**Cost:** Two more reads of one record per export.

**Test:** `test_export_ends_where_the_ledger_ended_at_its_first_page`, `test_export_fails_if_a_forced_recovery_has_replaced_the_end_of_its_range`.
