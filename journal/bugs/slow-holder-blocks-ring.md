# A holder with a slow link blocks the readouts' rings

**Closed in 0.4.0:** [two timeouts and a deadline](../backup-deadline.md) replace the rules and tests below.

**Partly fixed.** A slow second backup no longer holds the pieces. It is open if both holders are slow. Release 0.2.0 has both.

**Found by:** an independent tester, a model.

**How it showed:** One of four receivers had a link on which a frame took 16 s. That alone dropped no frame. Then another receiver
was killed, and the slow one became a holder. Each frame had a backup on a healthy receiver within 3 s, but the senders kept a piece
until the slow backup ended. A ring of 15 s, for which `docs/guide/sizing.md` requires 13.7 s, overflowed, and every frame was dropped as
`sender_overflow` meanwhile. With more slow receivers, pieces were held for 24 to 34 s.

With four slow receivers of eight, one run had a frame whose first backup came 18 s after the kill. P7 promises 10 s, and two
healthy receivers could have taken it.

**Cause, by reading:** `HolderSelector::choose_holder` ignores a receiver's link rate and its failed attempts for new frames.
`BackupPlanner::is_stalled` takes any byte within 2.5 s for progress, so the attempt counts as protection and is not replaced.
`release_pieces` waits for it without a limit (`is_sending`).

**Fix:** Once a backup on another host has existed for 3 s, the senders do not wait for a transfer that has run for 3 s and, at its
mean rate, needs over 4 s more, the rest of `kBackupCopyTime`. The release ends that attempt, and its holder counts as failed, so
another receiver copies the frame from the first holder.

**Cost:** As with a slow write, the frame has one backup and its owner's slot until the replacement is saved. Without another
receiver, the slow holder starts again from the first byte.

**Still open:** If both holders are slow, nothing replaces them. This was not attempted: without a quick backup of the same frame,
the leader cannot tell a slow holder from a slow sender, whose link further attempts would overload.

**Test:** `SlowSecondBackupIsReplacedAndDelaysNoRelease`, `SendersWaitForASlowFirstBackupAndANearlyCompleteSecond` and
`test_holder_with_a_slow_link_does_not_block_the_ring`.
