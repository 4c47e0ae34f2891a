# `ledger archive` refused its repeat after a late failure

**Found by:** An independent tester, a model.

**How it showed:** With a read-only replica volume it failed after its copy, and the repeat said that the output exists.

**Cause:** Only a full disk removed the finished copy.

**Fix:** Any failure that has left the replica's ledger unchanged removes the copy, and says so.

**Cost:** None.

**Tests:** `ArchiveTest.UnwritableLedgerLeavesNoCopyThatBlocksARepeat`
