# Open: senders that return apply a release after the other copies are lost

**Found by:** 1 of 1,600 seeds of the simulator's recovery profiles: `--profile recovery-jobs --seed 9100327`.

**How it shows:** A frame has its owner's slot and one backup on another host, so the leader commits `pieces_released` while all senders
are away. Both receivers then lose their copies. The senders return 29 s later, and release the pieces that have become the last copy.

**Cause:** A release of the pieces is final once it is committed, although no sender has applied it.

**Fix:** None tried. The frame would be lost as well if the senders had been up. A sender could report that it still has a piece of a
released frame, and keep it until the leader confirms the release.

**Tests:** `simulation_known_issue_late_release_of_last_pieces`, as an expected failure.
