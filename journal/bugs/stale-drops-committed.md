# A forced recovery committed drops that no node had acted on

**Found by.** An independent tester, a model.

**Symptom.** A leader that refused frames was cut off, the others went on and were lost, and the former leader was
forced. Its ledger then had 7 to 38 frames as `no_credit` that the readouts had seen saved and the workers had
reconstructed.

**Cause.** The forced replica committed its whole log, including entries that it had never committed and that the next
leader had replaced. The restoration changes no outcome that the log has.

**Fix.** An entry is certainly committed if its records are in the ledger, if it is of an earlier term, or if it is not
among the last 8, because a leader has no more in flight. `tfb replica recover --force` discards the others, from the
first that sets an outcome, gives a frame up or ends a run. They are restored from the nodes like any lost decision. A
replica that has the discarded entries joins and replaces them; one that has them in a snapshot is refused.

**Failed attempt.** Discarding every entry that may be uncommitted lost a `run start` that had been confirmed just
before the kill, when the senders had no journals. Four cluster tests showed it.

**Rejected.** Letting the restoration override a drop leaves two outcomes in the ledger. Asking the nodes before the
forced replica starts would keep the tail when no node knows a later term, but it misses nodes that start afterwards,
and needs the cut for them anyway.

**Cost.** A forced recovery can discard up to 8 committed entries, as if the survivor had stopped that much earlier. An
operator command among them must be repeated. `consensus.log` has format version 2.

**Tests.** `CommittedPrefixTest.*`, `RepeatedRecoveryTest.ReplicasThatHaveTheDiscardedEntriesReplaceThem` and
`AReplicaWhoseSnapshotHasADiscardedEntryIsRefused`.
