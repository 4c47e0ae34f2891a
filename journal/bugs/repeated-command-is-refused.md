# A repeated command was refused, or acted twice

**Found by.** An independent tester, a model.

**Symptom.** The repetition of `retire` got 409 once the job had left. A repetition with `5.0` for `5` was executed
again.

**Cause.** Names were resolved before the leader saw the token, and the token was a checksum of the JSON text.

**Fix.** If the names cannot be resolved, the client asks the leader for the token's result, with a request that selects
nothing. Asking first would cost every command a round trip, and race with the first request. The token covers the bound
values, and selections as sets. Without a token, `retire` and `drain` succeed for a job that the ledger knows and that
has left.

**Tests.** `test_repetition_is_recognized_by_its_meaning_and_without_its_nodes`,
`test_removal_of_a_job_that_has_left_is_safe_to_repeat`.
