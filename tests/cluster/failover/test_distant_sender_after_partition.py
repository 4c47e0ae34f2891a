"""A sender returns from a partition on a path with a long delay."""

import json

from cluster_harness import make_event, run_launcher, write_scenario


def test_building_resumes_after_a_partition_of_a_distant_sender(tmp_path):
    scenario_file = write_scenario(
        tmp_path,
        make_event(2, "partition", "senders:0", 2.5, peer="receivers"),
        make_event(3, "delay", "senders:0", delay_ms=250, peer="receivers"),
        senders=[{"count": 3, "piece_bytes": 512}],
        receivers=[{"count": 12, "slot_count": 64, "processing_time_s": 0.008}],
        frame_period_ms=10,
        duration_s=9,
    )
    result = run_launcher("run", scenario_file, "--output-directory", tmp_path / "out")
    assert result.returncode in (0, 1), result.stdout + result.stderr
    first_frame_id = 750  # Published 3 s after the end of the partition.
    records = map(json.loads, (tmp_path / "out" / "ledger.jsonl").read_text().splitlines())
    drop_count = sum(
        len(range(max(record["first_frame_id"], first_frame_id), record["last_frame_id"] + 1))
        for record in records
        if record["type"] == "frames_dropped"
    )
    assert drop_count == 0
