# `ledger/export` ignored an age in `since` if `first_index` was given

**Found by.** An independent tester, a model.

**Symptom.** `first_index=1&since=2s` returned older records as complete. 0.4.0 applied the age.

**Cause.** The server took every `first_index` for the continuation of a page that had already resolved the age.

**Fix.** With an age in `since`, `next_index` has bit 52 set, and only such a `first_index` suppresses the age. Always
applying it would again omit records between pages, and a refusal would break the paging of 0.4.0's manual.

**Cost.** That `next_index` cannot be compared with a record's index.

**Tests.** `test_age_applies_to_an_export_from_the_index_of_a_record`,
`test_later_pages_keep_the_range_and_the_history_of_the_first`.
