# A forced recovery deleted valid ledger records

**Found by.** An independent tester, a model.

**Symptom.** If the survivor's ledger was ahead of its log, the 3 to 12 records before the first differing one were
missing for good.

**Cause.** The store cut the whole block that held the difference. Its leading records had been replayed in an earlier
batch, so nothing wrote them again.

**Fix.** The cut stores those records again, through a [salvage file](ledger-read-error.md). A difference from the
log also removes the later segments, which offline queries had still read. The copy from a peer had relied on the block
cuts to walk back through an abandoned history; it now searches for the last common record.

**Cost.** One more request for each page that is copied from a peer.

**Tests.** `LedgerFaultTest.ADifferenceRemovesExactlyTheAbandonedRecords`.
