# After a forced recovery, a job delivered a frame again without the mark

**Found by.** An independent tester, a model.

**Symptom.** A cut-off job was retired, and another worker got its frame. A recovery from an older disk listed the job as the owner again,
and its worker got the frame unmarked.

**Cause.** A receiver withdrew only the offers of frames that the recovered log lacked. Lost decisions can also have retired the receiver,
or finished a move.

**Fix.** At a recorded loss, every receiver withdraws all its offers and repeats them as possible redeliveries, before it renews a lease.

**Cost.** All frames that wait in slots at such a recovery are marked, and verified once more.

**Tests.** `ReceiverClaimsTest.OpenOfferIsMarkedAfterALossAlthoughTheLogStillListsTheFrame`.
