"""Every promise holds when processes exit, pause, or lose their data directories."""

import signal

import pytest
from cluster_harness import RECEIVERS, SENDERS, make_event

# Reconstruction is slow enough that every receiver holds a saved frame nearly all the time.
BUSY_RECEIVERS = {"count": 12, "processing_time_s": 0.115, "slot_count": 32}
FAST_RECEIVERS = {"count": 12, "processing_time_s": 0.005, "slot_count": 64}


@pytest.mark.parametrize("action", ["kill", "terminate", "pause", "wipe", "rollback"])
def test_leader_fault_elects_a_successor_and_drops_nothing(run_scenario, action):
    output = run_scenario(make_event(1, action, "leader", 1))
    assert len(set(output.list_leaders())) >= 2
    assert output.manifest.faults[0].targets[0].name in output.list_leaders()


@pytest.mark.parametrize("action", ["kill", "wipe", "rollback"])
def test_restarted_follower_is_needed_for_the_next_failover(run_scenario, action):
    output = run_scenario(
        make_event(0.5, action, "follower", 0.5), make_event(3, "kill", "leader"), duration_s=4
    )
    follower, leader = (fault.targets[0].name for fault in output.manifest.faults)
    assert output.list_exits() == [(follower, -signal.SIGKILL), (leader, -signal.SIGKILL)]


def test_five_replicas_tolerate_two_failures(run_scenario):
    output = run_scenario(make_event(1, "kill", ["leader", "follower"], 1), scheduler_count=5)
    assert len(set(output.list_exits())) == 2


@pytest.mark.parametrize("action", ["kill", "pause"])
def test_building_resumes_after_the_loss_of_all_replicas(run_scenario, action):
    output = run_scenario(make_event(1, action, "schedulers", 3), duration_s=7, allows_drops=True)
    assert 150 in output.list_dropped_frame_ids()
    assert output.list_saved_frame_ids()[-100:] == list(range(600, 700))


@pytest.mark.parametrize("trigger", ["building", "before_ack", "after_save"])
@pytest.mark.parametrize("action", ["kill", "terminate", "pause", "wipe"])
def test_receiver_fault_at_a_trigger_loses_no_frame(run_scenario, action, trigger):
    output = run_scenario(make_event(1, action, "receivers:3-5", 1, trigger=trigger))
    (target,) = output.manifest.faults[0].targets
    assert 3 <= target.index <= 5
    assert output.count_registrations(target.name) == (1 if action == "pause" else 2)
    if action != "terminate" and trigger != "after_save":
        assert output.select_records("attempt_revoked", receiver=target.name)


@pytest.mark.parametrize("action", ["wipe", "rollback"])
def test_receiver_fetches_its_saved_frames_again(run_scenario, action):
    output = run_scenario(make_event(1.5, action, "receivers:0-5", 0.3), receivers=[BUSY_RECEIVERS])
    assert output.select_records("frame_saved", is_copy=True)
    assert len(output.select_records("frame_released", result="reconstructed")) == 300


def test_restarted_receiver_gets_its_share_again(run_scenario):
    output = run_scenario(make_event(0.5, "kill", "receivers:0", 0.5), duration_s=4)
    late_frame_ids = [i for i in output.list_saved_frame_ids(receiver="receiver-0") if i >= 280]
    assert 9 <= len(late_frame_ids) <= 11


@pytest.mark.parametrize("action", ["kill", "pause"])
def test_reconstruction_fault_loses_no_frame(run_scenario, action):
    output = run_scenario(
        make_event(1, action, "reconstruction:0-5", 0.5), receivers=[BUSY_RECEIVERS]
    )
    assert len(output.select_records("frame_released", result="reconstructed")) == 300


@pytest.mark.parametrize("action", ["kill", "terminate", "pause"])
def test_short_sender_outage_loses_no_frame(run_scenario, action):
    output = run_scenario(make_event(1, action, "senders:2", 0.3))
    assert output.count_registrations("sender-2") == (1 if action == "pause" else 2)
    assert output.report["latency_ms"]["max"] >= 280


@pytest.mark.parametrize("action", ["kill", "wipe", "rollback"])
def test_long_sender_outage_drops_only_its_frames(run_scenario, action):
    output = run_scenario(make_event(1, action, "senders:2", 2.5), duration_s=5, allows_drops=True)
    assert 120 in output.list_dropped_frame_ids(senders=["sender-2"])
    assert output.list_saved_frame_ids()[-50:] == list(range(450, 500))


@pytest.mark.parametrize("action", ["pause", "isolate"])
def test_sender_that_returns_at_the_deadline_is_named(run_scenario, action):
    """Some frames become complete just before the leader must drop them."""
    event = make_event(0.5, action, "senders:2", 1.9)
    output = run_scenario(
        event, duration_s=4, frame_period_ms=5, allows_drops=True, receivers=[FAST_RECEIVERS]
    )
    assert output.list_dropped_frame_ids() == output.list_dropped_frame_ids(senders=["sender-2"])
    assert 110 in output.list_dropped_frame_ids()


@pytest.mark.parametrize("action", ["kill", "pause", "isolate"])
def test_frame_is_built_from_pieces_of_senders_that_are_never_up_together(run_scenario, action):
    """Frames 95 to 100 are over 1.2 s old at the second outage, which outlasts their deadline."""
    events = [make_event(0.9, action, "senders:2", 1.4), make_event(2.25, "pause", "senders:1", 1)]
    output = run_scenario(*events, duration_s=4.5, allows_drops=True, receivers=[FAST_RECEIVERS])
    assert set(range(95, 101)) <= set(output.list_saved_frame_ids())


def test_overlapping_faults_keep_a_process_down_until_the_last_ends(run_scenario):
    output = run_scenario(
        make_event(0.5, "pause", "receivers:1", 0.5),
        make_event(0.7, "kill", "receivers:1", 0.5),
        make_event(1, "kill", "receivers:1", 1),
    )
    assert output.list_exits() == [("receiver-1", -signal.SIGKILL)]
    assert not set(output.list_saved_frame_ids(receiver="receiver-1")) & set(range(60, 195))


def test_receiver_and_leader_fail_at_once(run_scenario):
    output = run_scenario(make_event(1, "kill", ["leader", "receivers:0-2"], 1))
    assert len(output.list_exits()) == 4


def test_rolling_restart_of_every_node_loses_no_frame(run_scenario):
    targets = [f"receivers:{index}" for index in range(RECEIVERS["count"])]
    targets += [f"senders:{index}" for index in range(SENDERS["count"])]
    events = [make_event(0.5 + 0.3 * i, "terminate", t, 0.1) for i, t in enumerate(targets)]
    events += [make_event(6 + 2 * i, "terminate", f"schedulers:{i}", 0.1) for i in range(3)]
    output = run_scenario(*events, duration_s=12)
    assert [exit_code for _, exit_code in output.list_exits()] == [0] * 19


def test_drained_receiver_gets_no_frame(run_scenario):
    output = run_scenario(make_event(0.5, "drain", "receivers:0-1"))
    assert max(output.list_saved_frame_ids(receiver="receiver-1")) < 150
    assert output.list_exits() == []


def test_drained_receiver_is_restarted_and_used_again(run_scenario):
    output = run_scenario(make_event(0.5, "drain", "receivers:0-1", 1), duration_s=4)
    assert sorted(output.list_exits()) == [("receiver-0", 0), ("receiver-1", 0)]
    assert max(output.list_saved_frame_ids(receiver="receiver-1")) > 370
