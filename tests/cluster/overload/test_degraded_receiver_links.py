"""Some receivers' links become slow, while the other receivers could take the whole load."""

import json

import pytest
from cluster_harness import (
    make_event,
    run_to_completion,
)


@pytest.fixture(scope="module")
def slow_uplink_report(tmp_path_factory):
    return run_to_completion(
        tmp_path_factory.mktemp("slow_uplink"),
        make_event(1, "limit_link", "receivers:0-29", link_mbit_s=10, shared=True),
        senders=[{"count": 4, "piece_bytes": 10_000}],
        receivers=[
            {"count": 60, "processing_time_s": 0.15, "link_mbit_s": 4, "link_queue_kib": 60}
        ],
        duration_s=20,
    ).report


def test_drops_of_a_slow_uplink_name_no_healthy_node(slow_uplink_report):
    assert slow_uplink_report["drop_attribution"]["wrong"] == 0
    assert slow_uplink_report["errors"] == []


# See journal/bugs/slow-uplink-sheds-frames.md.
def test_other_receivers_take_the_frames_of_a_slow_uplink(slow_uplink_report):
    assert slow_uplink_report["frames_saved"] >= 0.95 * slow_uplink_report["frames_offered"]


def test_declared_slow_uplink_is_relieved_and_diagnosed(tmp_path):
    receivers = {"count": 60, "processing_time_s": 0.15, "link_mbit_s": 4, "link_queue_kib": 60}
    report = run_to_completion(
        tmp_path,
        make_event(1, "limit_link", "receivers:0-29", link_mbit_s=10, shared=True),
        senders=[{"count": 4, "piece_bytes": 10_000}],
        receivers=[receivers | {"nodes_per_uplink": 30}],
        duration_s=10,
    ).report
    assert report["frames_saved"] >= 0.99 * report["frames_offered"]
    assert report["violations"]["balance"] == 0
    findings = json.loads((tmp_path / "out/diagnose.json").read_text())["findings"]
    uplinks = {entry["labels"]["uplink"] for entry in findings if entry["cause"] == "slow_uplink"}
    assert uplinks == {"uplink-0"}


# See journal/bugs/slow-holder-blocks-ring.md.
def test_holder_with_a_slow_link_does_not_block_the_ring(tmp_path):
    output = run_to_completion(
        tmp_path,
        make_event(0, "limit_link", "receivers:0", link_mbit_s=2, peer="senders"),
        make_event(0.5, "pause", "reconstruction:3"),
        make_event(4, "kill", "receivers:3", 16),
        # docs/guide/sizing.md requires a ring of 13.7 s.
        senders=[{"count": 1, "piece_bytes": 4_000_000, "ring_duration_s": 15}],
        receivers=[{"count": 4, "processing_time_s": 0.05}],
        frame_period_ms=200,
        duration_s=20,
    )
    assert output.select_records("backup_saved")
    assert not output.list_dropped_frame_ids(reason="sender_overflow")
