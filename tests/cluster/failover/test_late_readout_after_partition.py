"""A sender returns from a partition while another sender's readout is late."""

import json

from cluster_harness import make_event, run_launcher, write_scenario


def test_building_resumes_if_every_frame_is_complete_late(tmp_path):
    scenario_file = write_scenario(
        tmp_path,
        make_event(0.5, "delay_pieces", "readout:1", delay_ms=1350),
        make_event(2, "partition", "senders:0", 2.5, peer="receivers"),
        senders=[{"count": 3, "piece_bytes": 512}],
        receivers=[{"count": 12, "slot_count": 64, "processing_time_s": 0.008}],
        frame_period_ms=2.8,
        duration_s=11,
    )
    result = run_launcher("run", scenario_file, "--output-directory", tmp_path / "out")
    assert result.returncode in (0, 1), result.stdout + result.stderr
    frame_ids = range(2300, 3700)  # Published 2 to 6 s after the end of the partition.
    records = map(json.loads, (tmp_path / "out" / "ledger.jsonl").read_text().splitlines())
    saved_count = sum(
        record["type"] == "frame_saved" and record["frame_id"] in frame_ids for record in records
    )
    assert 2 * saved_count > len(frame_ids)
