# An appended sender reported `saved` for pieces that are in no frame

**Found by:** An independent tester, a model.

**How it showed:** A sender was appended during two concurrent runs, and its readout published with the id of the run that the sender
did not follow. Its pieces got `saved` and were released, although no frame had them.

**Cause:** A sender took itself for a member of every run that was not in its record's `excluded_run_ids`. A new record has an empty list.

**Fix:** The snapshot [states the membership](../sender-identity.md) of each run, from its descriptor. Without a statement, the outcome is `unknown`.

**Cost:** A snapshot has one more id for each of up to 1,024 runs.

**Tests:** `SenderIdsTest.AppendedSenderIsExcludedFromEveryEarlierRun`, `SenderTest.RecoveredPieceOfAnotherRunIsSavedOnlyIfTheLogStatesTheMembership`.
