# A new leader discards a full status, and its frames are dropped

Found by the simulator (seed 14,071,899) after the source was frozen. Commit `946a6dc` fails in the same way.

**Symptom.** The leader is terminated and hands over to a follower. Six frames that both senders have published are never
assigned. After 1.7 s the first are dropped as `missing_piece`, which ends the simulation.

**Cause.** `Replica::serve_nodes` serves if there is a leader and `update_term()` or `link_.is_working()` is true. The
successor has won term 19 but not yet applied its first entry, so it has no `LeaderTerm`, while its link still counts as
working. A temporary print confirmed both. It sends a batch with the new term. The sender answers with its full status
(sequence 1260), which `Replica::receive_report` discards, because there is no `Leader` yet. Afterwards neither the term,
the replica nor `report_gap_count` changes, so the sender does not repeat those pieces in time.

`LeaderLink::advance_time` forgot its last receipt only if the leader differed from that of the previous call. A replica that
accepted a leader's receipt and lost that leader between two calls had none in both, and kept the receipt.

**Fix.** A link without a leader forgets its receipt in every call, so the successor serves only once it has its `LeaderTerm`.
A second condition in `serve_nodes`, the first idea, would have left the link's wrong state in place.

**Tests.** `LeaderLinkTest.DoesNotWorkWithoutALeader` and `simulation_status_during_leader_handover`, which replays the seed. Both
fail without the fix. The latter replaces the expected failure `test_pieces_reported_during_a_leader_handover_are_saved`.
