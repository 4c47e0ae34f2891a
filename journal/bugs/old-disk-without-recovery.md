# The check for another history missed one without a recovery of its own

**Found by.** An independent tester, a model.

**Symptom.** After an upgrade without a reboot and a rollback, a restored directory joined with a wrong ledger, or
stayed `recovering` and later failed inside the Raft library.

**Cause.** Its terms were below that of the rollback's recovery, so [the check](old-disk-after-rollback.md) took the
log for an old prefix.

**Fix.** A log has also diverged if its snapshot covers the index of a recovery that it lacks. Without such a snapshot,
Raft replaces the entries, and the [ledger](abandoned-ledger-survives-snapshot.md) follows.

**Cost.** None.

**Tests.** `ContinuedLogTest.*`.
