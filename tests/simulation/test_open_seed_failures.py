"""Single seeds that fail. A change of the simulation can make one pass without a fix."""

from test_open_flow_control_bugs import mark_open_bug, run_simulator


@mark_open_bug("the next run decides a dropped id beyond the boundary again")
def test_frame_beyond_a_boundary_has_one_outcome():
    run_simulator("bin/tfb-simulate", ["--seed=111194"], ["has two outcomes"])
