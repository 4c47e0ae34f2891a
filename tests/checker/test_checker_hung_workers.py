"""P5 exempts a receiver whose worker, by its own record, held a frame beyond the timeout."""

import pytest
from synthetic_run import SyntheticRun


@pytest.mark.parametrize(("hold_s", "expected_nodes"), [(4.9, ["receiver-0"]), (8.0, [])])
def test_only_a_hung_worker_excludes_its_receiver(tmp_path, hold_s, expected_nodes):
    run = SyntheticRun(tmp_path, duration_s=62)
    held_frame, *later_frames = run.list_frames(4, run.duration_s)[::4][:21]
    held_frame.save_frame(0, done_s=held_frame.due_s + hold_s)
    for turn, frame in enumerate(later_frames):
        frame.save_frame(1 + turn % 3)
    nodes = [violation["node"] for violation in run.check_promises()["first_violations"]]
    assert nodes[:1] == expected_nodes
