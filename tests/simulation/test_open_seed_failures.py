"""Single seeds that fail. A change of the simulation can make one pass without a fix."""

from test_open_flow_control_bugs import mark_open_bug, run_simulator


@mark_open_bug("the next run decides a dropped id beyond the boundary again")
def test_frame_beyond_a_boundary_has_one_outcome():
    run_simulator("bin/tfb-simulate", ["--seed=111194"], ["has two outcomes"])


@mark_open_bug("the first piece gets duplicate_piece if its repeat is finished before it")
def test_first_piece_of_a_dropped_frame_is_no_duplicate():
    run_simulator("bin/tfb-simulate", ["--seed=15098375"], ["rejects its first piece"])


@mark_open_bug("worker exits add up across the moves of a queued frame")
def test_moved_frame_is_exhausted_only_by_its_new_owner():
    run_simulator("bin/tfb-simulate", ["--seed=15095199"], ["as exhausted, against the evidence"])
