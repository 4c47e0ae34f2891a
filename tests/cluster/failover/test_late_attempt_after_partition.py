"""The drops at the end of a sender's partition from the receivers."""

import json

from cluster_harness import make_event, run_launcher, write_scenario


def test_every_drop_of_a_partition_names_the_cut_sender(tmp_path):
    scenario_file = write_scenario(
        tmp_path,
        make_event(2, "partition", "senders:0", 2.5, peer="receivers"),
        senders=[{"count": 3, "piece_bytes": 512}],
        receivers=[{"count": 12, "slot_count": 64, "processing_time_s": 0.008}],
        frame_period_ms=2.8,
        duration_s=7,
    )
    result = run_launcher("run", scenario_file, "--output-directory", tmp_path / "out")
    assert result.returncode in (0, 1), result.stdout + result.stderr
    records = map(json.loads, (tmp_path / "out" / "ledger.jsonl").read_text().splitlines())
    drops = [record for record in records if record["type"] == "frames_dropped"]
    assert drops
    assert [drop for drop in drops if drop["senders"] != ["sender-0"]] == []
