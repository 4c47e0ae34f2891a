# Backups caused drops of new frames

**Symptom.** An independent tester, a model, found it. Under grants, a backup that a sender could not
serve stopped every later frame on its holder for 2.5 s. On slow links, six backups queued ahead of new
frames.

**Cause.** No piece was granted while an earlier one of that sender was missing, and only 64 MB limited
the open backups of a holder.

**Fix.** An overdue piece of a saved frame that has not begun blocks no grant; that also covers an
owner's refetch. The leader prefers a receiver as the source if a sender may lack its piece. A holder
takes several backups only within a quarter of the drop age of wire time.

**Cost.** On slow links, a holder takes its backups one at a time.

The first fix ignored open backups in the choice of a new frame's receiver. On a machine with a load of 100, one of
four runs with slow links still dropped one frame. Their bytes now count in the predicted duration.

**Test.** `unserved_copy_test.cpp`; `copy_policy_test.cpp`:
`SlowLinkHasOneBackupInTransferAheadOfNewFrames`; `turn_queue_test.cpp`:
`PassesOverAReceiverWhoseOpenBackupLeavesTooLittleTime`.
