# With `buffer_bytes`, a large sender's outage dropped frames

**Found by.** An independent tester, a model.

**Symptom.** One of four senders had pieces of four times the others' size. Three outages of 0.8 s at 1 kHz dropped up to 7% of 14,000 frames, and the
receivers logged `malformed_piece`.

**Cause.** The frames of the outage are assigned early, with an extent for a missing piece of twice the others' mean. The returning sender sent its pieces
before the leader had reassigned their frames. Each one exceeded its extent, and closed the connection. Shedding had no part in it.

**Fix.** A receiver discards a piece that exceeds the estimate of an incomplete frame, and keeps the connection. The estimate also uses the
missing sender's latest size, if this leader has seen one. The case then dropped no frame.

**Cost.** The extents of such frames are larger until the sender returns.

**Tests.** `DiscardsAPieceThatExceedsTheEstimateOfAnIncompleteFrame`, `AnExtentHasSpaceForThePieceOfTheAbsentSender`.
