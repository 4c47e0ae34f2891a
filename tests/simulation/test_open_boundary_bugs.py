"""The open bug of journal/bug-stray-sets-boundary.md, as expected failures."""

from test_open_flow_control_bugs import mark_open_bug, run_simulator


@mark_open_bug("a run restart can begin below a frame id that has an outcome")
def test_run_boundary_follows_every_decided_frame_id():
    run_simulator("bin/tfb-simulate", ["--seed", "8411015"], ["has two outcomes"])
