# A requeued frame returned to the spare slot that it had exhausted

**Found by.** A sweep of 6,000 seeds of the simulator's `extents` profile: 6205210 and 6205461.

**Symptom.** A receiver returned a frame as exhausted, although it had not lost enough deliveries since it became the owner.

**Cause.** A poison frame moved as exhausted and [left a spare slot](move-to-only-holder.md). When its next owner requeued it, the frame had no owner,
so the spare slot's claim took it back, with the slot's old counts. The next move reset the log's counts. By the code, each requeue could repeat this,
so that the frame never failed.

**Fix.** The claim of a receiver that the frame has exhausted waits while another receiver can fetch a backup, which is the requeuer's own rule. A slot
that becomes a spare forgets its counts, because the move has attributed them.

**Cost.** Such a frame is read from a backup instead of the spare slot. A restart of that receiver reads the old counts from its buffer, which costs
one more move if the slot is then needed.

**Tests.** `ExhaustedSpareSlotTest`, `ReceiverClaimsTest.SpareSlotHasOnlyTheLossesThatTheLogLists` and
`simulation_requeue_beside_the_spare_slot_of_an_exhausted_frame`.
