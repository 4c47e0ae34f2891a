# A ledger that could not be written for five minutes lost records

**Found by.** An independent tester, a model.

**Symptom.** The ledgers' own volumes were full for 100,000 frames. Afterwards every replica lacked about 40,000
records.

**Cause.** The queue dropped records beyond its limit, as in the [replay](ledger-replay-overflow.md), and the gap
was then given up although the log still had its entries.

**Fix.** The same: the queue drops nothing, and no record that waits in it counts as durable.

**Cost.** As there.

**Tests.** `LedgerFaultTest.ABlockedDiskDelaysNoAppendAndLosesNoRecord` and
`LedgerTest.KeepsRecordsQueuedWhileWritesFail`.
