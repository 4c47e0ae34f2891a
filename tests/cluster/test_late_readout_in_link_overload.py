"""The senders' links are overloaded while one readout is late."""

import json

import pytest
from cluster_harness import make_event, run_launcher, write_scenario
from test_known_issues import KnownIssueError


# See journal/bug-late-readout-lowers-goodput.md.
@pytest.mark.xfail(raises=KnownIssueError, strict=True, reason="late frames are shed too often")
def test_overloaded_link_keeps_its_goodput_with_a_late_readout(tmp_path):
    link_mbit_s, piece_bytes = 10, 20_000
    scenario_file = write_scenario(
        tmp_path,
        make_event(0.5, "delay_pieces", "readout:1", delay_ms=1350),
        senders=[{"count": 3, "piece_bytes": piece_bytes, "link_mbit_s": link_mbit_s}],
        receivers=[{"count": 12, "slot_count": 64, "processing_time_s": 0.008}],
        frame_period_ms=10,
        duration_s=8,
    )
    result = run_launcher("run", scenario_file, "--output-directory", tmp_path / "out")
    assert result.returncode in (0, 1), result.stdout + result.stderr
    frame_ids = range(300, 700)
    records = map(json.loads, (tmp_path / "out" / "ledger.jsonl").read_text().splitlines())
    saved_count = sum(
        record["type"] == "frame_saved" and record["frame_id"] in frame_ids for record in records
    )
    capacity_count = len(frame_ids) / 100 * link_mbit_s * 1e6 / 8 / piece_bytes
    # The bound is below 95% because capacity_count omits the packet headers.
    if saved_count < 0.85 * capacity_count:
        raise KnownIssueError(f"saved_count={saved_count}, capacity_count={capacity_count}")
