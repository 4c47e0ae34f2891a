"""The open bugs of failover, as expected failures. Each has a file in journal/."""

from test_open_flow_control_bugs import mark_open_bug, run_simulator


@mark_open_bug("a new leader discards a full status that arrives before its first commit")
def test_pieces_reported_during_a_leader_handover_are_saved():
    run_simulator(
        "bin/tfb-simulate", ["--seed=14071899"], ["frame 1/3085 is dropped as missing_piece"]
    )
