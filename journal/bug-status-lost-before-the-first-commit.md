# A new leader discards a full status, and its frames are dropped

**Open.** Found by the simulator (seed 14,071,899) after the source was frozen. Commit `946a6dc` fails in the same way.

**Symptom.** The leader is terminated and hands over to a follower. Six frames that both senders have published are never
assigned. After 1.7 s the first are dropped as `missing_piece`, which ends the simulation.

**Cause.** `Replica::serve_nodes` serves if there is a leader and `update_term()` or `link_.is_working()` is true. The
successor has won term 19 but not yet applied its first entry, so it has no `LeaderTerm`, while its link still counts as
working. A temporary print confirmed both. It sends a batch with the new term. The sender answers with its full status
(sequence 1260), which `Replica::receive_report` discards, because there is no `Leader` yet. Afterwards neither the term,
the replica nor `report_gap_count` changes, so the sender does not repeat those pieces in time.

**Possible fix, not tried.** A replica that is itself the leader serves only if `update_term()` is true.

**Test.** `test_pieces_reported_during_a_leader_handover_are_saved` is expected to fail. It replays the seed, so a change of
the simulation can make it pass without a fix.
