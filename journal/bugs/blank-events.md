# Discarded pieces gave blank events

**Found by:** An independent tester, a model.

**How it showed:** While a sender discarded pieces, `tfb events` printed two lines a second with only a time, which
displaced real events.

**Cause:** The filter listed the record types to leave out, and a catch-all method returned an empty event for any new
type.

**Fix:** The filter is derived from the types for which `EventReader` has a method.

**Cost:** None.

**Tests:** `ReportTest.DiscardedPiecesDisplaceNoEvent`.
