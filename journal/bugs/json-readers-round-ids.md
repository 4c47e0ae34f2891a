# JSON readers rounded attempts, incarnations and large ids

- **Found by:** an independent tester, a model.
- **Symptom:** After a forced recovery, 50 attempts had 7 values as doubles. The page showed two runs above 2^53 with one id.
- **Cause:** A forced recovery raises positions above 2^56, and users may choose any 64-bit run id.
- **Fix:** Each member stays a number. A large id also has `NAME_id_exact`, a decimal string. `attempt` and `incarnation` keep their low 53
  bits, and `_exact` has the whole position. Strings in place of the numbers would break existing readers, and an added member alone would
  leave those readers wrong. Two truncated positions are equal only if their terms differ by a multiple of 131,072 and their other 36 bits
  are equal too; a recovery adds 2^20 and at least 1 to the term, so their order survives it.
- **Cost:** After a forced recovery, a program that compares these members with a node's log or an earlier export must read the `_exact`
  members.
- **Test:** `AdjacentPositionsDifferAsDoublesAfterAForcedRecovery`, `IdThatADoubleCannotHoldIsAlsoAString`,
  `test_page_shows_concurrent_runs`.
