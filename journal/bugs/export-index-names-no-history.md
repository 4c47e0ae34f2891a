# An export by `first_index` continues across a forced recovery (open)

**Found by.** An independent tester, a model.

**Symptom.** After a forced recovery has replaced records that a client has read, its next page is of the other history, unmarked.

**Cause.** An index does not say which history its predecessor was of, and the server stores nothing.

**Fix.** [`cursor`](paged-export-omits-records.md) does, and `tfb.Operator` uses it. `first_index` stays for existing programs. A tag in
the high bits of `next_index` was considered: it would no longer be an index, and no record marks every replacement of the history.

**Test.** `test_export_fails_if_a_forced_recovery_has_replaced_its_records` checks the cursor, and is an expected failure for the index.
