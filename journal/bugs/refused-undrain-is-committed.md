# A refused `undrain` ends the drain

**Found by:** an independent tester, a model. Release 0.2.0 does not have the bug.

**How it showed:** `tfb undrain` of a drained and retired receiver exited with 1, but the ledger got a `receiver_changed` with
`is_draining` false. Without the retirement, the exit status matches the effect.

**Cause, by reading:** `ClusterControl::drain_receivers` commits the request first, and throws its refusal afterwards.

**Test:** `test_refused_undrain_keeps_the_drain`.

**Closed in 0.4.0:** see [operator-requests.md](../operator-requests.md). The test is no longer an expected failure.
