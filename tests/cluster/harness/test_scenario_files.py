"""Parsing, writing and drawing scenarios."""

from dataclasses import replace

import pytest
from cluster_harness import (
    PROJECT_DIRECTORY,
    RECEIVERS,
    make_event,
    run_launcher,
    write_scenario,
)

from tfb_cluster.commands.demo import build_demo_scenario
from tfb_cluster.errors import InputError
from tfb_cluster.manifest import RunPlan, plan_runs
from tfb_cluster.random_faults import RANDOM_ACTIONS, add_random_faults
from tfb_cluster.scenario import Action, RangeTarget, ReplicaTarget, Role
from tfb_cluster.scenario_parser import load_scenario
from tfb_cluster.scenario_writer import format_scenario

SCENARIO_DIRECTORY = PROJECT_DIRECTORY / "scenarios"


def reload_scenario(directory, scenario):
    path = directory / "written.toml"
    path.write_text(format_scenario(scenario, "A comment."))
    return load_scenario(path)


@pytest.mark.parametrize("path", sorted(SCENARIO_DIRECTORY.glob("*.toml")), ids=lambda p: p.name)
def test_shipped_scenario_survives_a_round_trip(tmp_path, path):
    scenario = load_scenario(path)
    assert reload_scenario(tmp_path, scenario) == scenario


def test_byte_order_mark_and_crlf_are_accepted(tmp_path):
    path = write_scenario(tmp_path, make_event(1, "kill", ["leader", "receivers:3-5", "readout"]))
    scenario = load_scenario(path)
    path.write_bytes(b"\xef\xbb\xbf" + path.read_bytes().replace(b"\n", b"\r\n"))
    assert load_scenario(path) == scenario
    assert scenario.events[0].target == (
        ReplicaTarget.LEADER,
        RangeTarget(Role.RECEIVER, range(3, 6)),
        RangeTarget(Role.READOUT, range(4)),
    )


@pytest.mark.parametrize(
    ("keys", "message"),
    [
        ({"durations": 5}, "durations = 5 is an unknown key"),
        ({"seed": None}, "the required key seed is missing"),
        ({"seed": True}, "seed = true is invalid: expected an integer"),
        ({"scheduler_count": 4}, "scheduler_count = 4 is invalid: expected one of 1, 3, 5"),
        ({"frame_period_ms": 0}, "frame_period_ms = 0 is invalid: expected a number from 0.01"),
        ({"storage": "tape"}, 'storage = "tape" is invalid'),
        ({"first_frame_id": 2**64 - 5}, "leaves too few frame ids"),
        ({"senders": [{"count": 1.5, "piece_bytes": 1}]}, "number 1: count = 1.5 is invalid"),
        ({"senders": [{"count": 4000, "piece_bytes": 1}] * 2}, "total count of 8000"),
        ({"receivers": [{**RECEIVERS, "link_queue_kib": 9}]}, "link_mbit_s is missing"),
    ],
)
def test_bad_key_is_named_with_its_value(tmp_path, keys, message):
    path = write_scenario(tmp_path, **keys)
    with pytest.raises(InputError) as error:
        load_scenario(path)
    assert str(error.value).startswith(str(path))
    assert message in str(error.value)


@pytest.mark.parametrize(
    ("event", "message"),
    [
        (make_event(1, "explode", "leader"), 'action = "explode" is invalid'),
        (make_event(4, "kill", "leader"), "at_s = 4 is invalid: expected a number from 0 to 3"),
        (make_event(1, "kill"), "the required key target is missing"),
        (make_event(1, "kill", []), r"target = \[\] is invalid"),
        (make_event(1, "kill", "receivers:12"), "within receivers:0-11"),
        (make_event(1, "kill", "senders:2-1"), "an ascending range"),
        (make_event(1, "kill", "leader", factor=2), "factor = 2 is an unknown key"),
        (make_event(1, "kill", "leader", trigger="building"), "expected one of receivers"),
        (make_event(1, "kill", ["follower"] * 3), "needs 3 followers"),
        (make_event(1, "drain", "senders"), 'target = "senders" is invalid'),
        (make_event(1, "partition", "leader"), "the required key peer is missing"),
        (make_event(1, "loss", "leader", loss_percent=101), "loss_percent = 101 is invalid"),
        (make_event(1, "loss", "leader", loss_percent=1, one_way=True), "requires the key peer"),
        (make_event(1, "set_luminosity", "senders", factor=2), "is an unknown key"),
        (make_event(0, "restart_run", None, 1), "has no run to stop"),
    ],
)
def test_bad_event_is_named_with_its_value(tmp_path, event, message):
    with pytest.raises(InputError, match=message):
        load_scenario(write_scenario(tmp_path, event))


@pytest.mark.parametrize("content", [None, b"seed = ", b"\xff\xfe"])
def test_unreadable_scenario_exits_with_status_2(tmp_path, content):
    path = tmp_path / "bad.toml"
    if content is not None:
        path.write_bytes(content)
    result = run_launcher("run", path, "--output-directory", tmp_path / "out")
    assert result.returncode == 2
    assert result.stderr.startswith(f"tfb-cluster: {path}: ")
    assert not (tmp_path / "out").exists()


@pytest.mark.parametrize(
    ("core_count", "memory_gib", "shape"),
    [(1, 1, (5, 29)), (2, 24, (15, 88)), (32, 24, (120, 700)), (128, 512, (240, 1400))],
)
def test_demo_is_sized_to_the_machine(tmp_path, core_count, memory_gib, shape):
    scenario = reload_scenario(tmp_path, build_demo_scenario(core_count, memory_gib * 2**30))
    assert (len(scenario.senders), len(scenario.receivers)) == shape


def test_restart_run_splits_the_load(tmp_path):
    events = [make_event(2.5, "restart_run"), make_event(1, "restart_run", None, 0.5)]
    scenario = load_scenario(write_scenario(tmp_path, *events, first_frame_id=7))
    assert plan_runs(scenario) == [RunPlan(1, 7, 100, 0), RunPlan(2, 7, 100, 1.5)]


@pytest.mark.parametrize("name", ["nominal.toml", "real_size_receiver.toml"])
def test_random_faults_are_valid_reproducible_and_cover_every_action(tmp_path, name):
    base = replace(load_scenario(SCENARIO_DIRECTORY / name), duration_s=6000)
    scenario = add_random_faults(base, 1, RANDOM_ACTIONS)
    assert scenario == add_random_faults(base, 1, RANDOM_ACTIONS)
    assert scenario != add_random_faults(base, 2, RANDOM_ACTIONS)
    assert reload_scenario(tmp_path, scenario) == scenario
    assert {event.action for event in scenario.events} == RANDOM_ACTIONS
    pairs = list(zip(scenario.events, scenario.events[1:], strict=False))
    assert any(first.at_s == second.at_s for first, second in pairs)
    assert any(0 <= second.at_s - first.end_s < 0.3 for first, second in pairs)
    for first, second in pairs:
        if {first.action, second.action} <= {Action.WIPE, Action.ROLLBACK}:
            assert second.at_s - first.end_s > 1.9


@pytest.mark.parametrize(
    ("ranges", "event", "expected_text"),
    [
        ([("0-2", "0"), ("2-3", "1")], None, "senders has the index 2, which is in"),
        ([("0-1", "0-1"), ("2-3", "1")], None, "receivers has the index 1, which is in"),
        ([("0-2", "0")], None, "sender 3 is in no"),
        ([("0-4", "0")], None, 'range within "0-3"'),
        (
            [("0-3", "0")],
            make_event(1, "assign_receivers", "receivers:1", run_index=1),
            "run_index",
        ),
        ([], make_event(1, "assign_receivers", "receivers:1", run_index=0), "requires"),
        ([("0-3", "0")], {"at_s": 1, "action": "restart_run"}, "cannot be combined"),
    ],
)
def test_invalid_concurrent_runs_are_rejected(tmp_path, ranges, event, expected_text):
    runs = [{"senders": senders, "receivers": receivers} for senders, receivers in ranges]
    with pytest.raises(InputError, match=expected_text):
        load_scenario(write_scenario(tmp_path, *filter(None, [event]), runs=runs))
