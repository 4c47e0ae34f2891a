# The frames of a whole rack got their backups too late

**Closed in 0.4.0:** [two timeouts and a deadline](../backup-deadline.md) replace the rules and tests below.

**Symptom.** An independent tester, a model, found it by reading. At most 8 backups were in transfer. At 0.25 s each,
the 7 s that remain of P7's 10 s cover about 200 frames.

**Cause.** The limit protects the senders' links, but did not depend on what they have to spare.

**Fix.** While the limit delays first backups, each saved backup raises it by one, up to a quarter of the receivers. It
returns to 8 when a sender reports a queue of more than a batch period, when new frames wait for bandwidth, and when no frame waits.

**Cost.** The senders' queues grow until they report it. If their links or a small farm cannot carry the backups in 7 s,
these still take longer, because new frames go first; the senders keep their pieces meanwhile.

**Open, and no fix is possible.** A link that new frames fill cannot also carry the backups in time. Preferring the backups
would drop new frames to copy ones that the senders still hold.
`SendersWithoutSpareBandwidthKeepTheirPiecesUntilTheLateBackups` shows that no piece is released meanwhile.

**Test.** `copy_policy_test.cpp`: `FramesOfAWholeRackHaveABackupWithinTenSeconds` and
`SendersWithAQueueGetNoMoreBackupsThanTheLimit`.
