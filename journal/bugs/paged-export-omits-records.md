# A paged export omitted records without a mark

**Found by.** An independent tester, a model.

**Symptom.** Records were absent with `since` as an age, after an archive between two pages, and from a server without a
majority. Pages also continued in the other history after a forced recovery.

**Cause.** Each page was a new query, and only an index joined them. The Python client discarded each page's `answer`.

**Fix.** `next_cursor` has the index, the last record's time and the resolved time range. Archived records after a
page's start are a gap. With `next_index`, an age in `since` is not applied again, and one in `until` is refused.
`export_ledger` accepts no outdated page, and is no generator, which would end after any exception.

**Cost.** One more ledger request per page. `first_index` alone still cannot detect a recovery.

**Tests.** `test_later_pages_keep_the_range_and_the_history_of_the_first`,
`test_stream_reports_archived_records_as_a_gap`, `test_export_refuses_an_outdated_page_and_then_continues`.
