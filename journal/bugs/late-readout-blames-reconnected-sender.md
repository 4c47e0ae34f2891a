# After a failover, a late readout's drops named a healthy sender

**Found by:** The [history check](../history-check-0.4.md).

**How it showed:** 31 `missing_piece` drops named a sender that had reconnected. Another sender's pieces had arrived at the drop age, 0.4 s after a failover.

**Cause:** The leader judged lateness by the arrival of the reports, which a new term resets. It then named the senders that had returned.

**Fix:** The tracker keeps the latest publication of each frame, from the pieces' ages. A piece that was published after half of the drop age names its sender first.
The evidence against unreached senders now also counts only the receivers of the frame's run.

**Cost:** One comparison for each reported piece.

**Test:** `LatePieceTest.NewLeaderNamesTheLateReadoutAndNoReconnectedSender`.
