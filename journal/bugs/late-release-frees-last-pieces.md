# Senders that returned applied a release after the other copies were lost

**Found by:** 1 of 1,600 seeds of the simulator's recovery profiles: `--profile recovery-jobs --seed 9100327`.

**How it showed:** A frame had its owner's slot and one backup on another host, so the leader committed `pieces_released` while all senders
were away. Both receivers then lost their copies. The senders returned 29 s later, and released the pieces that had become the last copy.

**Cause:** A release of the pieces was final once it was committed, although no sender had applied it.

**Fix:** A sender applies a release only if it arrives in time. One from a snapshot, or from the batches that follow a gap in its stream,
is not applied: the sender lists the frame in its status, and `RetainPieces` withdraws the release. The leader then decides by its one rule for
a release, with the copies of that moment. Other senders may have applied the first release, so the pieces of such a frame count as unverified,
and every rule that protects a frame without pieces still applies (`FrameCopies::may_lack_pieces`).

| Rejected | Why |
|---|---|
| Commit no release while all senders are down | It misses senders that go down within their timeout of the release. |
| The leader withdraws a release that no sender has acknowledged | A new leader does not know those, and a returning sender gets its snapshot first. |
| A replica answers whether the piece may go | The state would still say that no pieces exist, so no backup would use them and `status` would be wrong. |

**Cost:** A returning sender frees such pieces about 0.3 s later, or 3.3 s for a frame with one backup. Each frame gets two more ledger records,
one of the new type `pieces_retained`. A copy that is destroyed so recently that the leader still counts it cannot be noticed.

**Tests:** `simulation_late_release_of_last_pieces`, `SenderTest.AppliesAReleaseThatItLearnsOfLateOnlyAfterTheLeaderHasRepeatedIt` and
`CopyPolicyTest.WithdrawnRelease*`.
