# An export by `first_index` continued across a forced recovery, unmarked

**Found by.** An independent tester, a model.

**Symptom.** After a forced recovery had replaced records that a client had read, its next page was of the other history, as `complete`.

**Cause.** An index does not say which history its predecessor was of, and the server stores nothing. So no server can tell that client from
one that has read the new history.

**Fix.** [`cursor`](paged-export-omits-records.md) does say it, and `tfb.Operator` uses it. For `first_index`, each restoration now begins with
the record `restoration_begun`. A page without a cursor that starts beyond one is `incomplete`, and its warning names that index.

| Rejected | Why |
|---|---|
| A checksum of the last record in the high bits of `next_index` | Programs compare it with a record's index, and the 12 bits that are free below 2^53 miss 1 recovery in 4,096. |
| Status 409 | Every export by index would fail for good after one recovery. |

**Cost.** Such pages are also marked if the client has read only the new history. Each one makes one more query by record type.

**Limits.** A recovery of release 0.4.0 has no such record. An index has no room for the first page's end either, so such an export follows a
running ledger, as it did in 0.4.0, unless `until` is a time.

**Test.** `test_export_fails_if_a_forced_recovery_has_replaced_its_records`.
