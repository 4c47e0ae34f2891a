"""The senders' links are overloaded while one readout is late."""

import pytest
from cluster_harness import load_run_output, make_event, run_launcher, write_scenario
from known_issues import KnownIssueError

LINK_MBIT_S = 10
PIECE_BYTES = 20_000


@pytest.fixture(scope="module")
def output(tmp_path_factory):
    directory = tmp_path_factory.mktemp("late_readout")
    scenario_file = write_scenario(
        directory,
        make_event(0.5, "delay_pieces", "readout:1", delay_ms=1350),
        senders=[{"count": 3, "piece_bytes": PIECE_BYTES, "link_mbit_s": LINK_MBIT_S}],
        receivers=[{"count": 12, "slot_count": 64, "processing_time_s": 0.008}],
        frame_period_ms=10,
        duration_s=8,
    )
    result = run_launcher("run", scenario_file, "--output-directory", directory / "out")
    assert result.returncode in (0, 1), result.stdout + result.stderr
    return load_run_output(directory / "out")


def test_drops_with_a_late_readout_name_no_healthy_node(output):
    counts = output.report["drop_attribution"]
    assert counts["correct"] > 0
    assert counts["wrong"] == 0


# See journal/bugs/late-readout-lowers-goodput.md.
@pytest.mark.xfail(strict=True, raises=KnownIssueError, reason="late frames are shed too often")
def test_overloaded_link_keeps_its_goodput_with_a_late_readout(output):
    frame_ids = range(300, 700)
    saves = output.select_records("frame_saved")
    saved_count = sum(record["frame_id"] in frame_ids for record in saves)
    capacity_count = len(frame_ids) / 100 * LINK_MBIT_S * 1e6 / 8 / PIECE_BYTES
    # The bound is below 95% because capacity_count omits the packet headers.
    if saved_count < 0.85 * capacity_count:
        raise KnownIssueError(f"saved_count={saved_count}, capacity_count={capacity_count}")
