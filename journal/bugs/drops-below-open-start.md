# Drops below an open start counted as the run's

Found by an independent tester, a model, four times. A readout began 3 s before the others, and the report had
a `total` of 1,463 for 1,000 ids.

**Cause.** An early piece needs an outcome within 2 s, before the start is known. The start then settled above
these drops, and the report clipped only at the end.

**Fix.** The report clips at both ends, and the settling of the start takes these drops out of the run's
counters. They stay in the ledger. Not dropping them was rejected: if the other readouts never begin, the
drops are what names them.

**Cost.** None.

**Tests.** `ReportTest.ADropBelowTheStartIsNotPartOfTheRun` and
`RunTest.PiecesOfAnEarlyReadoutAreNoDropsOfTheRun`.
