"""Runs a short audit, then damages its record to show that each check can fail."""

import copy
import json
import os
import re
import shutil
import subprocess
import sys
import tempfile
from dataclasses import replace
from pathlib import Path

import pytest
from tfb_audit.clock_steps import convert_unix_time
from tfb_audit.frame_checks import FrameChecker
from tfb_audit.history import History
from tfb_audit.host_record import read_record
from tfb_audit.plan import POISON_FRAME_ID
from tfb_audit.report import check_history
from tfb_audit.takeover_checks import check_superseded_exits

from tfb_cluster.manifest import ProcessExit
from tfb_cluster.scenario import ProcessId, Role

ARGUMENTS = "--seed 3 --sender-count 4 --receiver-count 18 --period-us 20000 --run-duration-s 13"
KEY = (1, 20)  # A frame before the first fault.
KEY_FILE_NAME = "run-1-frame-20.tfb"


def run_audit(arguments, tmp_path, storage_directory="/dev/shm", accepted_promises=()):
    """Copies the output to `tmp_path`, since a later assertion on the history can fail too."""
    kept_directory = tmp_path / "audit"
    with tempfile.TemporaryDirectory(dir=storage_directory) as directory:
        output_directory = Path(directory) / "output"
        output_directory.mkdir()
        command = [sys.executable, "-m", "tfb_audit", "run", *arguments.split()]
        command += ["--output-directory", output_directory, "--data-directory", directory]
        environment = os.environ | {"PYTHONPATH": os.pathsep.join(sys.path)}
        try:
            result = subprocess.run(command, env=environment, capture_output=True, check=False)
        finally:
            shutil.copytree(output_directory, kept_directory)
    (kept_directory / "audit.stdout").write_bytes(result.stdout)
    (kept_directory / "audit.stderr").write_bytes(result.stderr)
    message = f"the audit's record is in {kept_directory}"
    assert result.stdout, f"{message}\n{result.stderr.decode()}"
    violations = json.loads(result.stdout)["violations"]
    assert {key: violations[key] for key in violations.keys() - accepted_promises} == {}, message
    return History([read_record(kept_directory / "record.json.xz")]), message


@pytest.fixture(scope="module")
def recorded_audit(tmp_path_factory):
    return run_audit(ARGUMENTS, tmp_path_factory.mktemp("recorded_history"))


@pytest.fixture
def recorded_history(recorded_audit):
    history, message = recorded_audit
    print(message)  # pytest shows it with a failure.
    return history


def test_recovery_traffic_fits_a_sender_host_with_a_limited_packet_rate(tmp_path):
    arguments = (
        "--seed 617 --is-compound --sender-count 6 --receiver-count 140 --period-us 14000"
        " --run-duration-s 14 --sender-packet-rate 5000"
    )
    history, message = run_audit(arguments, tmp_path)
    assert check_history(history)["outcomes"] == {"saved": 1000}, message


def test_nodes_with_buffers_on_a_disk_lose_no_frame(tmp_path):
    """All nodes share one disk with the other tests, and its stalls may delay or drop frames."""
    timing_promises = {"P1", "P3/P8", "P5", "P6", "P9"}
    history, message = run_audit(f"{ARGUMENTS} --is-on-disk", tmp_path, tmp_path, timing_promises)
    outcome_violations = [text for key, text in FrameChecker(history).check_frames() if key == "P1"]
    assert [
        text for text in outcome_violations if not re.search(" s late|the drop names sender-", text)
    ] == []
    report = check_history(history)
    assert sum(report["outcomes"].values()) == 650, message
    assert sum(report["releases"].values()) == report["outcomes"]["saved"], message
    assert "lost" not in report["releases"], message


def test_every_frame_is_saved_through_overlapping_faults(recorded_history):
    report = check_history(recorded_history)
    assert report["outcomes"] == {"saved": 650}
    assert report["releases"] == {"reconstructed": 649, "failed": 1}
    assert {name.split()[0] for name in report["faults"]} == {"scheduler", "sender", "receiver"}


def drop_frame(history, frame, reason):
    frame.outcomes[0].update(type="frames_dropped", reason=reason, senders=[])


def find_assignments(history):
    return [record for record in history.ledger if record["type"] == "frame_assigned"]


def delay_releases(history, _):
    for frame in history.frames.values():
        for delivery in frame.deliveries:
            delivery.release_s = 100


def save_all_on_one_receiver(history, _):
    history.plan = replace(history.plan, run_duration_s=61)
    for record in history.ledger:
        if record["type"] == "frame_saved":
            record["receiver"] = "receiver-1"


def add_duplicate_process(history, *exit_times_s):
    """The fault follows the run, so that no recorded frame moves the exit deadline."""
    history.faults.append({"node": "receiver-1", "kind": "duplicate", "start_s": 101, "end_s": 102})
    process = ProcessId(Role.RECEIVER, 1)
    history.exits += [ProcessExit(process, time_s, 4, True) for time_s in exit_times_s]


def supersede_frame_holder(history, frame, exit_time_s, release_s=110):
    """A worker with a timeout of 15.3 s holds `frame` from 99 s on. The takeover is at 100.5 s."""
    name = "receiver-1"
    history.plan = replace(history.plan, period_us=125_000)
    history.faults.append({"node": name, "kind": "duplicate", "start_s": 100, "end_s": 101})
    history.ledger.append({"type": "receiver_registered", "receiver": name, "time_s": 100.5})
    history.exits.append(ProcessExit(ProcessId(Role.RECEIVER, 1), exit_time_s, 4, True))
    frame.deliveries = [
        replace(frame.deliveries[0], receiver=name, acquire_s=99, release_s=release_s)
    ]
    frame.releases[0]["time_s"] = release_s


def share_one_exit(history, _):
    add_duplicate_process(history)
    add_duplicate_process(history, 103)


def release_piece_before_backup(_, frame):
    frame.pieces.update(release_ms=1)
    frame.backups.append({"receiver": "other", "time_s": frame.time_s + 0.009})
    frame.piece_releases.append({"time_s": frame.time_s})


def delay_run_start(history, frame):
    history.run_start_times_s[1] = frame.time_s + 1.9
    history.faults.clear()
    history.ledger = [record for record in history.ledger if record["type"] != "leader_elected"]
    drop_frame(history, frame, "outside_run")


def delay_run_start_beyond_a_fault(history, frame):
    delay_run_start(history, frame)
    history.faults.append({"node": "sender-0", "kind": "pause", "start_s": -0.5, "end_s": 0.5})


def add_election_before_refusal(history, exit_time_s):
    add_duplicate_process(history, exit_time_s)
    history.ledger.append({"type": "leader_elected", "time_s": 104})


def displace_receiver(history, _):
    history.faults_by_node["receiver-1"] = [{"kind": "duplicate", "start_s": 30, "end_s": 31}]
    history.ledger.append({"type": "receiver_registered", "receiver": "receiver-1", "time_s": 31})


def return_frame(_, frame):
    frame.returns.append({"receiver": frame.owners[0], "frame_id": KEY[1], "time_s": 0.5})


def overload_sender(history, frame, named_sender):
    """The link could carry every piece of sender 0, and `frame` has a tenth of their bytes."""
    keys = {"piece_scale": 16, "overload_start_s": 0, "overload_duration_s": 1}
    history.plan = replace(history.plan, overload_mbit_s=1, **keys)
    history.frames[1, 0].pieces["limited_bytes"], frame.pieces["limited_bytes"] = 9000, 1000
    drop_frame(history, frame, "no_bandwidth")
    frame.outcomes[0]["senders"] = [named_sender]


def blame_sender(history, frame):
    drop_frame(history, frame, "missing_piece")
    frame.outcomes[0]["senders"] = ["sender-2"]
    frame.pieces.update(piece_count=3, absent_sender=1)


def damage_quarantined_file(history, _):
    history.quarantined[f"run-1-frame-{POISON_FRAME_ID}.tfb"] = {1}


def fail_frame_on_one_receiver(history, _):
    deliveries = history.frames[1, POISON_FRAME_ID].deliveries
    for delivery in deliveries:
        delivery.receiver = deliveries[0].receiver
    history.faults_by_node[deliveries[0].receiver] = []


DEFECTS = {
    "the drop names sender-2": ("P1", blame_sender),
    "without an outcome": ("P1", lambda _, frame: frame.pieces.update(unreported_count=1)),
    "released as ['failed']": ("P7", damage_quarantined_file),
    "as ['failed'], with": (
        "P7",
        lambda history, _: history.frames[1, POISON_FRAME_ID].deliveries.pop(),
    ),
    "['failed'], with": ("P7", fail_frame_on_one_receiver),
    "by 107.000 s": ("P2", lambda history, _: add_duplicate_process(history, 108)),
    "the exit status 4": ("P2", lambda history, _: add_duplicate_process(history)),
    "by 111.000 s": ("P2", lambda history, frame: supersede_frame_holder(history, frame, 111.1)),
    "after 109.998 s": ("P2", lambda history, frame: supersede_frame_holder(history, frame, 102)),
    "after 114.298 s": (
        "P2",
        lambda history, frame: supersede_frame_holder(history, frame, 114, 130),
    ),
    "by 117.300 s": ("P2", lambda history, frame: supersede_frame_holder(history, frame, 130, 130)),
    "after 100.998 s": ("P2", share_one_exit),
    "0.008 s before": ("P3", release_piece_before_backup),
    "expected a start": ("P1", lambda history, frame: drop_frame(history, frame, "outside_run")),
    "that a fault delayed": ("P1", delay_run_start),
    "a start that a fault": ("P1", delay_run_start_beyond_a_fault),
    "by 108.000 s": ("P2", lambda history, _: add_election_before_refusal(history, 108.1)),
    "displaced a running": ("P2", displace_receiver),
    "returned a healthy frame": ("P2", return_frame),
    "90.0% of the link's": (
        "P9",
        lambda history, frame: overload_sender(history, frame, "sender-0"),
    ),
    "the bottleneck": ("P9", lambda history, frame: overload_sender(history, frame, "sender-1")),
    "avoidable drop": ("P9", lambda history, frame: drop_frame(history, frame, "no_bandwidth")),
    "0 outcomes": ("P1", lambda _, frame: frame.outcomes.clear()),
    "2 outcomes": ("P1", lambda _, frame: frame.outcomes.append(frame.outcomes[0])),
    "readouts got": ("P1", lambda _, frame: frame.pieces.update(outcome_mask=3)),
    "s late": ("P1", lambda _, frame: frame.pieces.update(outcome_ms=2500)),
    "never released": ("P1", lambda _, frame: frame.pieces.update(open_count=1)),
    "names no sender": ("P1", lambda history, frame: drop_frame(history, frame, "missing_piece")),
    "wrong content": ("P2", lambda _, frame: frame.deliveries[0].digests.append(1)),
    "delivered again": ("P2", lambda _, frame: frame.deliveries.append(frame.deliveries[0])),
    "but delivered as": ("P2", lambda _, frame: frame.outcomes[0].update(receiver="other")),
    "but the outcome": ("P2", lambda history, frame: drop_frame(history, frame, "no_credit")),
    "before the worker": ("P3", lambda _, frame: frame.pieces.update(release_ms=1)),
    "avoidable": ("P3/P8", lambda history, frame: drop_frame(history, frame, "transfer_timeout")),
    "slots in use": ("P4", lambda history, _: find_assignments(history)[0].update(credit_limit=0)),
    "unreleased frames": ("P4", delay_releases),
    "its share": ("P5", save_all_on_one_receiver),
    "had a slot": ("P6", lambda history, frame: drop_frame(history, frame, "no_credit")),
    "['reconstructed']": ("P7", lambda _, frame: frame.deliveries.clear()),
    "['lost']": ("P7", lambda _, frame: frame.releases[0].update(result="lost")),
    "['failed']": ("P7", lambda history, _: history.quarantined.clear()),
    "ledgers differ": ("P8", lambda history, _: history.ledger_digests.update(other="0")),
}


@pytest.mark.parametrize(
    ("delivery_counts", "shared_indexes", "is_valid"),
    [
        ((3, 3), [], True),
        ((4, 3), [2], True),
        ((4, 3), [], False),
        ((4, 3), [0, 1, 6], False),
        ((5, 3), [2], False),
        ((5, 1), [2, 3], False),
    ],
)
def test_each_extra_delivery_of_a_failed_frame_needs_a_shared_loss(
    recorded_history, delivery_counts, shared_indexes, is_valid
):
    history = copy.deepcopy(recorded_history)
    frame = history.frames[1, POISON_FRAME_ID]
    receivers = ["receiver-0"] * delivery_counts[0] + ["receiver-1"] * delivery_counts[1]
    history.faults_by_node.update({receiver: [] for receiver in receivers})
    frame.returns = []
    frame.deliveries = [
        replace(frame.deliveries[0], receiver=receiver, acquire_s=100 + 2 * index)
        for index, receiver in enumerate(receivers)
    ]
    history.frames[KEY].deliveries = [frame.deliveries[index] for index in shared_indexes]
    assert FrameChecker(history).has_exhausted_deliveries(frame) == is_valid


@pytest.mark.parametrize("message", DEFECTS)
def test_checker_finds_defect(recorded_history, message):
    promise, add_defect = DEFECTS[message]
    history = copy.deepcopy(recorded_history)
    add_defect(history, history.frames[KEY])
    assert any(message in text for text in check_history(history)["violations"][promise])


def test_superseded_receiver_may_exit_once_its_worker_is_hung(recorded_history):
    history = copy.deepcopy(recorded_history)
    supersede_frame_holder(history, history.frames[KEY], 115, release_s=130)
    assert list(check_superseded_exits(history)) == []


def test_superseded_receiver_may_stay_until_the_ledger_has_its_workers_release(recorded_history):
    history = copy.deepcopy(recorded_history)
    supersede_frame_holder(history, history.frames[KEY], 130.1)
    history.frames[KEY].releases[0]["time_s"] = 130
    assert list(check_superseded_exits(history)) == []


@pytest.mark.parametrize(("wipe_s", "is_violation"), [(0.1, True), (0.5, False), (0.7, True)])
def test_only_a_destroyed_piece_permits_the_early_release_of_the_others(
    recorded_history, wipe_s, is_violation
):
    history = copy.deepcopy(recorded_history)
    frame = history.frames[KEY]  # Published at 0.4 s.
    frame.deliveries[0].release_s, frame.pieces["release_ms"] = 1, 210
    frame.piece_releases.append({"time_s": 0.6})
    history.faults.append({"node": "sender-0", "kind": "wipe", "start_s": wipe_s, "end_s": wipe_s})
    assert ("P3" in check_history(history)["violations"]) == is_violation


def test_ledger_times_are_converted_across_a_step_of_the_wall_clock():
    periods = [
        {"offset_s": 1000, "start_s": 0, "end_s": 11},
        {"offset_s": 1003, "start_s": 10, "end_s": 30},
    ]
    assert [convert_unix_time(periods, unix_s) for unix_s in (1005, 1023, 1040)] == [5, 20, 37]


def fail_frame_by_kills(history, frame):
    """Records six deliveries on two receivers, a kill in each, and the failure with its file."""
    first = replace(frame.deliveries[0], release_s=None)
    frame.deliveries = [
        replace(first, acquire_s=17 + index, is_redelivery=index > 0) for index in range(6)
    ]
    kills = [
        {"node": first.receiver, "kind": "kill_clients", "start_s": time_s, "end_s": time_s + 0.1}
        for time_s in (17.5, 18.5, 19.5, 20.5, 21.5, 22.5)
    ]
    for delivery, kill in zip(frame.deliveries[3:], kills[3:], strict=True):
        delivery.receiver = kill["node"] = "second"
    for kill in kills:
        history.faults_by_node[kill["node"]].append(kill)
    frame.releases[0].update(result="failed", time_s=22.6)
    history.quarantined[KEY_FILE_NAME] = {frame.pieces["digest"]}
    return kills


def use_one_receiver(history, frame, kills):
    receiver = frame.deliveries[0].receiver
    history.faults_by_node[receiver] += kills[3:]
    for delivery in frame.deliveries:
        delivery.receiver = receiver


# Each takes the history, the frame and the kills of fail_frame_by_kills.
WRONG_FAILURES = {
    "five deliveries": lambda _, frame, __: frame.deliveries.pop(),
    "one receiver": use_one_receiver,
    "no delivery": lambda _, frame, __: frame.deliveries.clear(),
    "kill before the first delivery": lambda _, __, kills: kills[0].update(start_s=16),
    "two kills in one delivery": lambda _, __, kills: kills[1].update(start_s=17.8),
    "failure before the sixth kill": lambda _, frame, __: frame.releases[0].update(time_s=22.4),
    "kill of the receiver": lambda _, __, kills: kills[1].update(kind="kill"),
    "wipe of the receiver": lambda _, __, kills: kills[1].update(kind="wipe"),
    "kills on another receiver": lambda history, frame, _: history.faults_by_node.update(
        other=history.faults_by_node.pop(frame.deliveries[0].receiver)
    ),
    "released by a worker": lambda _, frame, __: setattr(frame.deliveries[2], "release_s", 22.4),
    "no file": lambda history, *_: history.quarantined.pop(KEY_FILE_NAME),
    "damaged file": lambda history, *_: history.quarantined.update({KEY_FILE_NAME: {1}}),
}


@pytest.mark.parametrize("defect", WRONG_FAILURES)
def test_healthy_frame_may_fail_only_by_six_worker_kills(recorded_history, defect):
    history = copy.deepcopy(recorded_history)
    frame = history.frames[KEY]
    kills = fail_frame_by_kills(history, frame)
    assert "P7" not in check_history(history)["violations"]
    WRONG_FAILURES[defect](history, frame, kills)
    assert f"frame {KEY}" in check_history(history)["violations"]["P7"][0]


@pytest.mark.parametrize(("copy_delay_s", "is_violation"), [(-0.01, False), (0.01, True)])
def test_frame_must_survive_a_restore_of_a_copy_that_began_after_its_save(
    recorded_history, copy_delay_s, is_violation
):
    history = copy.deepcopy(recorded_history)
    frame = history.frames[KEY]
    history.faults_by_node[frame.owners[0]] = [{"kind": "wipe", "start_s": 20, "end_s": 21}]
    restore = {"node": "sender-0", "kind": "rollback", "start_s": 20, "end_s": 21}
    history.faults.append({**restore, "copy_s": frame.outcomes[0]["time_s"] + copy_delay_s})
    frame.releases[0].update(result="lost", time_s=40)
    violations = check_history(history)["violations"].get("P7", [])
    assert any(f"frame {KEY}" in text for text in violations) == is_violation


@pytest.mark.parametrize(("sender_wipe_s", "is_violation"), [(29.9, False), (30.1, True)])
def test_frame_must_survive_a_sender_that_outlives_its_owner_by_10_s(
    recorded_history, sender_wipe_s, is_violation
):
    history = copy.deepcopy(recorded_history)
    frame = history.frames[KEY]
    history.faults_by_node[frame.owners[0]] = [{"kind": "retire", "start_s": 20, "end_s": 40}]
    wipe = {"node": "sender-0", "kind": "wipe", "start_s": sender_wipe_s, "end_s": 31}
    history.faults.append(wipe)
    frame.releases[0].update(result="lost", time_s=40)
    violations = check_history(history)["violations"].get("P7", [])
    assert any(f"frame {KEY}" in text for text in violations) == is_violation
