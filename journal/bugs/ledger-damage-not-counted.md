# Ledger damage found at the start was not counted

**Found by.** An independent tester, a model.

**Symptom.** Bytes that changed while the replica was stopped were repaired silently, so `TfbLedgerDamaged` could not
fire.

**Cause.** The start treated every cut as a torn tail. The scrub also skipped the checksum of an index file's first
block.

**Fix.** The start counts a segment unless its end can be an interrupted write: a block that is too short, or that ends
in zeros. The scrub verifies both blocks of an index file.
The alert also fires for a counter that is positive from the first scrape, or after a restart.

**Cost.** None.

**Tests.** `LedgerFaultTest.DamageAtTheStartIsCountedAndATornTailIsNot` and `AnUnreadableOrDamagedIndexIsWrittenAgain`.
