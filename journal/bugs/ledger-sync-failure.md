# A failed ledger sync removed the whole open segment

**Found by.** An independent tester, a model.

**Symptom.** After `fdatasync` had failed for 2 s on a full storage pool, every replica lacked all 3,661 records from
index 0, including a finished run.

**Cause.** The store cut the unsynced records, and nothing wrote them again. The cut marked the whole file as unsynced,
so a second failure cut all of it.

**Fix.** The ledger keeps each batch in memory until it is synced, writes it again after a failure, and reports nothing
beyond it as durable. The blocks that a failed sync cuts go through a [salvage file](ledger-read-error.md), which
covers those of an earlier process. A gap for which every replica was asked in vain is marked by a file
`FIRST-END.lost`.

**Cost.** Memory for 0.5 s of encoded records.

**Tests.** `LedgerFaultTest.RecordsOfAFailedSyncAreWrittenAgain` and `AGapIsMarkedAsLostOnlyIfEveryPeerHasAnswered`;
`LedgerStoreTest.FailedSyncIsRememberedUntilItsRecordsAreRewritten`.
