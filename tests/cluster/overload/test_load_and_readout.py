"""Every promise holds under unusual load, and when the readout misbehaves."""

import json

import pytest
from cluster_harness import RECEIVERS, SENDERS, make_event


def test_run_without_faults_reports_every_figure(run_scenario):
    output = run_scenario(first_frame_id=2**63)
    assert output.list_saved_frame_ids() == list(range(2**63, 2**63 + 300))
    report = output.report
    assert 0 < report["latency_ms"]["p50"] <= report["latency_ms"]["max"] < 2000
    assert min(report["cpu_cores"].values()) > 0
    assert report["startup_s"] > 0
    assert json.loads(output.directory.status_file.read_text())["frames"]["reconstructed"] == 300


def test_single_frame_is_saved_and_released(run_scenario):
    output = run_scenario(duration_s=0.001)
    assert len(output.select_records("frame_released", result="reconstructed")) == 1


@pytest.mark.parametrize("storage", ["memory", "disk"])
def test_empty_and_large_pieces_share_a_frame(run_scenario, storage):
    senders = [
        {"count": 1, "piece_bytes": 0},
        {"count": 2, "piece_bytes": 100, "empty_fraction": 0.5, "delay_ms": 30},
        {"count": 1, "piece_bytes": 9_000_000},
    ]
    output = run_scenario(
        senders=senders,
        receivers=[{"count": 2, "slot_count": 2, "processing_time_s": 0.05}],
        frame_period_ms=250,
        storage=storage,
    )
    assert min(r["payload_bytes"] for r in output.select_records("frame_saved")) >= 9_000_000


def test_luminosity_scales_the_frames(run_scenario):
    output = run_scenario(
        make_event(1, "set_luminosity", None, 1.5, factor=4, ramp_s=1),
        senders=[{"count": 4, "piece_bytes": 1000}],
    )
    sizes = {r["frame_id"]: r["payload_bytes"] for r in output.select_records("frame_saved")}
    assert [sizes[frame_id] for frame_id in (50, 150, 220, 280)] == [4000, 10000, 16000, 4000]


def test_stalled_farm_refuses_frames_only_while_full(run_scenario):
    output = run_scenario(
        make_event(0, "set_speed", "reconstruction", 3, factor=0),
        make_event(1.5, "kill", "leader", 1),
        duration_s=5,
        allows_drops=True,
    )
    refused_frame_ids = output.list_dropped_frame_ids(reason="no_credit")
    assert refused_frame_ids == output.list_dropped_frame_ids()
    assert refused_frame_ids[0] == 12 * 6
    assert refused_frame_ids[-1] < 400


def test_capacities_weight_the_shares(run_scenario):
    receivers = [{"count": 2, "processing_time_s": time_s} for time_s in (0.04, 0.02, 0.01)]
    output = run_scenario(make_event(0, "delay", "receivers:0", delay_ms=10), receivers=receivers)
    for index, weight in enumerate((1, 1, 2, 2, 4, 4)):
        saved_count = len(output.list_saved_frame_ids(receiver=f"receiver-{index}"))
        assert saved_count == pytest.approx(300 * weight / 14, rel=0.1)


def test_omitted_pieces_drop_exactly_their_frames(run_scenario):
    output = run_scenario(make_event(1, "omit_pieces", "readout:2", 0.1), allows_drops=True)
    expected_frame_ids = list(range(100, 110))
    assert output.list_dropped_frame_ids() == expected_frame_ids
    assert output.list_dropped_frame_ids(senders=["sender-2"]) == expected_frame_ids


def test_gap_at_all_senders_gets_outcomes(run_scenario):
    output = run_scenario(
        make_event(1, "omit_pieces", "readout", 0.5),
        make_event(2.9, "omit_pieces", "readout"),
        allows_drops=True,
    )
    assert output.list_dropped_frame_ids() == [*range(100, 150), *range(290, 300)]


def test_duplicate_pieces_build_each_frame_once(run_scenario):
    output = run_scenario(make_event(0, "duplicate_pieces", "readout:0-1", fraction=0.5))
    assert output.list_saved_frame_ids() == list(range(300))


def test_late_and_reordered_pieces_are_in_flight_at_the_stop(run_scenario):
    output = run_scenario(make_event(2, "delay_pieces", "readout:1", delay_ms=300, jitter_ms=300))
    frame_ids = [record["frame_id"] for record in output.select_records("frame_saved")]
    assert frame_ids != sorted(frame_ids)
    assert output.report["latency_ms"]["max"] > 500


def test_pieces_past_the_deadline_drop_their_frames(run_scenario):
    event = make_event(0.5, "delay_pieces", "readout:1", 0.1, delay_ms=2200)
    output = run_scenario(event, allows_drops=True)
    assert output.list_dropped_frame_ids(reason="missing_piece") == list(range(50, 60))


@pytest.mark.parametrize("frame_id", [3, 280, 10**6, 2**64 - 2])
def test_stray_piece_affects_at_most_its_frame(run_scenario, frame_id):
    event = make_event(0.5, "publish_stray_piece", "readout:0", frame_id=frame_id)
    output = run_scenario(event, allows_drops=True)
    assert set(range(300)) - set(output.list_saved_frame_ids()) <= {frame_id}


@pytest.mark.parametrize("action", ["kill", "pause"])
def test_readout_outage_affects_only_its_frames(run_scenario, action):
    output = run_scenario(make_event(1, action, "readout:3", 0.3), allows_drops=action == "kill")
    assert (115 in output.list_dropped_frame_ids()) == (action == "kill")
    assert output.list_saved_frame_ids()[-100:] == list(range(200, 300))


def test_new_run_reuses_frame_ids_while_old_frames_are_pending(run_scenario):
    output = run_scenario(
        make_event(1, "restart_run", None, 1),
        make_event(0.8, "pause", "receivers", 1.5, trigger="before_ack"),
        senders=[{**SENDERS, "empty_fraction": 0.3}],
        receivers=[{**RECEIVERS, "count": 30, "processing_time_s": 0.25}],
    )
    assert output.list_saved_frame_ids(run_id=1) == list(range(100))
    assert output.list_saved_frame_ids(run_id=2) == list(range(100))


@pytest.mark.parametrize("seed", [1, 2])
def test_random_faults_keep_every_promise(run_scenario, seed):
    output = run_scenario(duration_s=25, options=["--random-faults", seed], allows_drops=True)
    assert len(output.manifest.faults) == len(output.directory.load_scenario().events) >= 2
