"""Failures without a duration, and readouts that use their region as a ring."""

from cluster_harness import SENDERS, make_event


def test_dead_receivers_are_retired_and_hung_workers_restarted(run_scenario):
    output = run_scenario(
        make_event(0.5, "set_speed", "reconstruction:0-2", factor=0),  # So that they hold frames.
        make_event(1.5, "wipe", "receivers:0-1"),
        make_event(1.5, "pause", "reconstruction:2"),
    )
    assert output.report["frames_reconstructed"] == output.report["frames_saved"]
    assert output.report["redelivery_count"] == 3
    retirements = output.select_records("receiver_changed", is_retired=True)
    assert {record["receiver"] for record in retirements} == {"receiver-0", "receiver-1"}
    assert output.count_registrations("receiver-0") == 1


def test_ring_wraps_without_a_drop_across_a_sender_restart(run_scenario):
    senders = [{**SENDERS, "ring_duration_s": 3, "empty_fraction": 0.1}]
    output = run_scenario(make_event(3, "kill", "senders:1", 0.1), senders=senders, duration_s=5)
    assert output.report["frames_reconstructed"] == 500


def test_ring_of_the_checked_size_outlasts_a_hang_on_a_receiver_with_several_workers(run_scenario):
    output = run_scenario(
        make_event(1, "pause", "reconstruction:0"),
        senders=[{**SENDERS, "ring_duration_s": 16.2}],  # 1.7 s + 2.5 * 3 s + 7 s.
        receivers=[{"count": 6, "slot_count": 12, "worker_count": 8, "processing_time_s": 3}],
        frame_period_ms=100,
        duration_s=19,
    )
    assert output.report["frames_reconstructed"] == output.report["frames_offered"]
    owners = {
        record["frame_id"]: record["receiver"]
        for record in output.select_records("frame_saved", is_copy=False)
    }
    assert {owners[record["frame_id"]] for record in output.select_records("backup_saved")} == {
        "receiver-0"
    }
