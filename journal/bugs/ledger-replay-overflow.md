# The replay after a restart overflowed the ledger's queue

**Found by.** An independent tester, a model.

**Symptom.** At 4,000 frames/s, a killed scheduler came back with 1,180 to 10,754 records missing.

**Cause.** The queue dropped what exceeded 262,144 records, in the hope that a peer had them. One snapshot interval can
have more. After 1 s the gap was given up, and the log was compacted.

**Fix.** The queue drops nothing. The log bounds it, because no entry is compacted before its records are synced. It
holds the records encoded, so that it needs about as much memory as those entries.

**Rejected.** Pausing the replica while the queue is full would stop frame building when the ledger's disk is full.

**Cost.** While the ledger cannot sync, memory grows by 91 bytes per frame, beside the log.

**Tests.** `LedgerTest.NeedsNoPeerForAReplayOfAnyLength` and
`LedgerFaultTest.ABlockedDiskDelaysNoAppendAndLosesNoRecord`.
