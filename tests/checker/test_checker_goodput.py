"""P9. A sender needs 0.084 Mbit/s on loopback, and 0.085 Mbit/s with MTU 1,500."""

import pytest
from synthetic_run import RECEIVER_COUNT, get_failures, list_names

from tfb_cluster.checker.records import Outcome

RECEIVERS = list_names("receiver", RECEIVER_COUNT)
SCHEDULERS = list_names("scheduler", 3)
RACK = ["sender-1", "sender-2"]


def drop_frames(run, first_frame_id, count, nodes=("sender-1",)):
    for frame in run.frames[first_frame_id : first_frame_id + count]:
        frame.drop_frame(Outcome.NO_BANDWIDTH, latency_s=0.5, senders=nodes)


@pytest.mark.parametrize(
    ("action", "targets", "keys", "max_drop_count"),
    [
        ("limit_link", RACK, {"link_mbit_s": 0.042}, 52),
        ("limit_link", RACK, {"link_mbit_s": 0.042, "peers": RECEIVERS}, 52),
        ("limit_link", RACK, {"link_mbit_s": 0.042, "peers": RECEIVERS[1:]}, 0),
        ("limit_link", RACK, {"link_mbit_s": 0.1}, 0),
        ("limit_link", RACK, {"link_mbit_s": 0.1, "shared": True}, 43),
        ("limit_link", RECEIVERS, {"link_mbit_s": 0.1}, 0),
        ("limit_link", RECEIVERS, {"link_mbit_s": 0.1, "shared": True}, 62),
        ("limit_packet_rate", RACK, {"capacity_hz": 5}, 52),
        ("limit_packet_rate", RACK, {}, 0),
        ("limit_cpu", RACK, {"capacity_hz": 5}, 57),
    ],
)
def test_overload_forces_only_the_drops_beyond_its_capacity(
    run, action, targets, keys, max_drop_count
):
    run.add_fault(action, targets, 4.95, 14.95, **keys)
    drop_frames(run, 60, max_drop_count, targets[:1])
    assert get_failures(run.check_promises()) == {}
    drop_frames(run, 60, max_drop_count + 1, targets[:1])
    assert get_failures(run.check_promises()) == {"goodput": 1, "avoidable": 1}


def test_luminosity_can_overload_a_link_of_the_scenario(run):
    run.sender_keys = "link_mbit_s = 0.128\ndeclared_link_mbit_s = 0.1"
    run.scenario_suffix = '[[event]]\nat_s = 9.95\naction = "set_luminosity"\nfactor = 3'
    (overload,) = run.check_promises()["overloads"]
    assert (overload["start_s"], overload["end_s"], overload["max_drop_count"]) == (10, 20, 52)


@pytest.mark.parametrize("nodes", [["sender-0"], ["sender-0", "sender-1"], []])
def test_drop_must_name_the_bottleneck_and_no_healthy_node(run, nodes):
    run.add_fault("limit_link", ["sender-1"], 4.95, 14.95, link_mbit_s=0.042)
    drop_frames(run, 60, 1, nodes)
    assert get_failures(run.check_promises())["goodput"] == 1


@pytest.mark.parametrize(
    ("frame_id", "expected"), [(164, {}), (166, {"goodput": 1, "avoidable": 1})]
)
def test_drops_must_end_within_2_s_of_the_overload(run, frame_id, expected):
    run.add_fault("limit_link", ["sender-1"], 4.95, 14.95, link_mbit_s=0.042)
    drop_frames(run, frame_id, 1)
    assert get_failures(run.check_promises()) == expected


@pytest.mark.parametrize(
    ("action", "targets", "keys", "max_drop_count"),
    [
        ("limit_cpu", SCHEDULERS, {"capacity_hz": 5}, 57),
        ("limit_cpu", SCHEDULERS, {"capacity_hz": 20}, 0),
        ("limit_cpu", SCHEDULERS, {}, 0),
        ("limit_cpu", RACK, {"capacity_hz": 5}, 0),
        ("limit_packet_rate", SCHEDULERS, {"capacity_hz": 5}, 0),
    ],
)
def test_only_a_cpu_limit_on_the_schedulers_forces_scheduler_load_drops(
    run, action, targets, keys, max_drop_count
):
    run.add_fault(action, targets, 4.95, 14.95, **keys)
    for frame in run.frames[60 : 60 + max_drop_count]:
        frame.drop_frame(Outcome.SCHEDULER_UNAVAILABLE, 0.5, attribution="scheduler_load")
    assert get_failures(run.check_promises()) == {}
    run.frames[60 + max_drop_count].drop_frame(
        Outcome.SCHEDULER_UNAVAILABLE, 0.5, attribution="scheduler_load"
    )
    assert get_failures(run.check_promises())["avoidable"] == 1


def test_cpu_limit_on_the_schedulers_does_not_excuse_a_lost_majority(run):
    run.add_fault("limit_cpu", SCHEDULERS, 4.95, 14.95, capacity_hz=5)
    run.frames[60].drop_frame(Outcome.SCHEDULER_UNAVAILABLE, 0.5)
    assert get_failures(run.check_promises()) == {"failover": 1, "avoidable": 1}
