# A replica that joined by a snapshot kept an abandoned ledger

**Found by.** An independent tester, a model.

**Symptom.** Its ledger was of an abandoned history, and longer than the snapshot's record count. About 29,000 records
stayed wrong, and as the leader it denied a finished run.

**Cause.** The [exact cut](recovery-cuts-ledger.md) at the first differing record left no gap, and only the copy of
a gap compares earlier records with a peer's. The cut of whole blocks had done so by accident. That fix had seen this
case, and wrongly judged it too rare.

**Fix.** A difference in the first record after a snapshot also removes the record before it. That gap is on disk, keeps
the replica from voting and answering, and makes the copier search for the fork. The survivor of a forced recovery has
no peer that knows better, and keeps that record.

**Cost.** None.

**Tests.** `LedgerFaultTest.AnAbandonedHistoryThatIsLongerThanASnapshotIsReplacedFromItsFork` and
`AForcedSurvivorKeepsEveryRecordBeforeItsSnapshot`.
