# A frame failed without an offer on its next owner

**Symptom.** An independent reviewer, a model, found it; 0.2.0 did not have it (P7). A frame was abandoned `max_delivery_count` times on
one receiver, which was then retired, or was already moving it as queued. It ended `failed`, and its next, healthy owner never offered it.

**Cause.** [The counts follow a frame](poison-frame-never-fails.md), and only a move as exhausted reset them. After any other change of
owner, the next one could inherit counts at their limit. The simulator's checker had been changed to add up the exits of all receivers, which hid it.

**Fix.** For each way in which the owner changes:

- Retirement, and the move of a stalled fetch, reset the counts. Each repetition needs an operator's command or a new stall, so a corrupt frame still fails.
- A queued frame keeps its counts, because its own crashes can cause these moves. If it is exhausted during the move, the leader cancels the move
  and treats the frame as exhausted. A reset there was rejected: it would skip the decision to quarantine.
- The previous owner's total limit can be twice the target's. The target therefore applies its own only after a loss of its own.

The checker again requires that a receiver's own exits justify a return as exhausted, and a failure. That is stricter than the product, in which
exits below the limit still add up across queued moves. That fails 5 of 100,000 seeds; the two that were traced had such a move.
Since [serialized redeliveries](../redelivery.md), that is the documented rule of both: `ExitsAddUpAcrossMoves`.

**Cost.** A corrupt frame ends up to `max_delivery_count` more workers for each retirement or stalled fetch, or four times as many if the receiver
exits with them. No format changes.

**What remains.** Read in the code, not reproduced: a target that restarts or loses its slot before its first delivery applies the total limit to
the inherited count. That needs at least `4 x max_delivery_count - 1` earlier lost deliveries.

**Test.** `test_inherited_worker_exits.py`, `ExhaustedCountsTest`, `FrameThatIsExhaustedDuringItsMoveIsDeliveredOnTheTarget`,
`MovedFrameAboveTheTotalLimitIsOfferedOnce`, and the seeds 47, 60, 339, 759, 1339, 2419 and 15019359.
