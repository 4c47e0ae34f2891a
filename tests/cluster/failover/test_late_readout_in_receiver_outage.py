"""All receivers are down while one readout is late."""

import json

from cluster_harness import make_event, run_launcher, write_scenario


def test_drops_of_a_receiver_outage_name_no_healthy_sender(tmp_path):
    scenario_file = write_scenario(
        tmp_path,
        make_event(0.5, "delay_pieces", "readout:1", delay_ms=1350),
        make_event(2, "kill", "receivers", 1),
        senders=[{"count": 3, "piece_bytes": 512}],
        receivers=[{"count": 12, "slot_count": 64, "processing_time_s": 0.008}],
        frame_period_ms=10,
        duration_s=5,
    )
    result = run_launcher("run", scenario_file, "--output-directory", tmp_path / "out")
    assert result.returncode in (0, 1), result.stdout + result.stderr
    records = map(json.loads, (tmp_path / "out" / "ledger.jsonl").read_text().splitlines())
    drops = [record for record in records if record["type"] == "frames_dropped"]
    assert drops
    assert [drop for drop in drops if set(drop["senders"]) - {"sender-1"}] == []
