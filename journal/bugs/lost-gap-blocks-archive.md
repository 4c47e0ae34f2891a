# A gap that no peer had blocked `ledger archive` for good

**Found by.** An independent tester, a model, by reading.

**Symptom.** The command refused every run after the gap, and advised a start that could not fill it.

**Cause.** A stopped replica could not know whether a peer has the records.

**Fix.** The running ledger marks a gap once every replica has answered without the records. The archive takes such a
gap along, and its queries report it with exit status 5.

**Cost.** The runs that were open at the gap are archived without a final report.

**Tests.** `ArchiveTest.AGapThatNoPeerHasIsArchivedAsAGap`.
