# A holder with a slow link blocks the readouts' rings

**Open.** Release 0.2.0 has it too.

**Found by:** an independent tester, a model.

**How it showed:** One of four receivers had a link on which a frame took 16 s. That alone dropped no frame. Then another receiver
was killed, and the slow one became a holder. Each frame had a backup on a healthy receiver within 3 s, but the senders kept a piece
until the slow backup ended. A ring of 15 s, for which `docs/sizing.md` requires 13.7 s, overflowed, and every frame was dropped as
`sender_overflow` meanwhile. With more slow receivers, pieces were held for 24 to 34 s.

With four slow receivers of eight, one run had a frame whose first backup came 18 s after the kill. P7 promises 10 s, and two
healthy receivers could have taken it.

**Cause, by reading:** `HolderSelector::choose_holder` ignores a receiver's link rate and its failed attempts for new frames.
`BackupPlanner::is_stalled` takes any byte within 2.5 s for progress, so the attempt counts as protection and is not replaced.
`release_pieces` waits for it without a limit (`is_sending`).

**Fix:** Not attempted.

**Test:** `test_holder_with_a_slow_link_does_not_block_the_ring` is an expected failure. It is not strict, because packet loss can
stall the backup, which is then replaced. It passes if the link is cut instead of slow.
