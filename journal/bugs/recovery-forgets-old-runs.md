# A forced recovery from an old copy shortened a run, and omitted others

**Found by:** an independent tester, a model.

**How it showed:** A replica was copied during run 1, and the recovery was forced after run 70. Run 1's final report ended at the copy, and the ledger had no runs 2 to 6.

**Cause:** A sender's summary kept the descriptors of 64 runs, and the merger visited only those, although the summary had the others' outcomes.

**Fix:** A summary keeps as many runs as the log does, 1,024, within its former worst-case size of 64 runs of 4,096 senders. A run that is active in the log gets its outcomes even without a descriptor in the summary.

**Older runs** are in no node's storage, which is bounded, so no recovery can restore them. A journal that is too small for the summary loses the old runs first.
At first nothing said so, and the ids below the summary's catalog could be used again. `restoration_begun` now records the highest omitted id.
`tfb run list` is then incomplete unless later runs fill it, and the refusal of a report names the recovery.

**Cost:** A sender's snapshot grows by about 400 bytes for each earlier run of 240 senders.

**Test:** `ManyLostRunsTest.*` and `RestoredRunTest.AnswersNameTheRunsThatARecoveryHasOmitted`.
