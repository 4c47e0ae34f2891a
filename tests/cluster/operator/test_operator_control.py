"""The commands that change state."""

import signal
import subprocess

import pytest
from local_cluster import PROGRAM, RECEIVERS, SENDERS


def get_receiver(status, name):
    return next(node for node in status["receiver_nodes"] if node["name"] == name)


def test_start_and_stop_are_idempotent_and_logged(operator_cluster):
    cluster = operator_cluster
    start = ("run", "start", "--first-frame-id", "010", "--exclude-senders", "sender-1")
    for _ in range(2):
        run = cluster.run_json(*start)["run"]
        assert (run["run_id"], run["first_frame_id"], run["sender_count"]) == (1, 10, 1)
    assert "still active" in cluster.run_json("run", "start", exit_status=1)["error"]
    for _ in range(2):
        assert cluster.run_json("run", "stop", "--wait")["run"]["state"] == "stopped"
    states = [record["state"] for record in cluster.select_records("run_changed")]
    assert states == ["running", "stopping", "stopped"]
    messages = [event["message"] for event in cluster.run_json("events")["events"]]
    assert any("tfb run start --first-frame-id 010" in message for message in messages)


def test_stop_of_another_run_leaves_the_active_run_unchanged(operator_cluster):
    cluster = operator_cluster
    stop = ("run", "stop", "--wait", "--run-id")
    cluster.run_json("run", "start", "--wait")
    assert cluster.run_json(*stop, 1)["run"]["state"] == "stopped"
    cluster.run_json("run", "start", "--wait")
    assert cluster.run_json(*stop, 1)["message"] == "run 1 is not active; run 2 is unchanged"
    assert "run_id=3 has not been started" in cluster.run_json(*stop, 3, exit_status=1)["error"]
    run = cluster.get_status()["run"]
    assert (run["run_id"], run["state"]) == (2, "running")


def test_start_names_the_nodes_that_are_not_ready(operator_cluster):
    cluster = operator_cluster
    cluster.kill_node("receiver-3")
    cluster.wait_for_status(lambda status: status["receivers"]["down_nodes"] == ["receiver-3"])
    assert "receiver-3" in cluster.run_json("run", "start", exit_status=1)["nodes"]
    cluster.run_json("run", "start", "--receiver-label", "rack=a", "--wait")
    status = cluster.wait_for_status(lambda status: status["receivers"]["ready"] == 2)
    assert status["receiver_map"][0]["symbols"] == "..?x"


def test_restart_excludes_a_dead_sender_once(operator_cluster):
    cluster = operator_cluster
    cluster.start_run(2000)
    cluster.wait_for_status(lambda status: status["frames"]["saved"] > 10)
    cluster.kill_node("sender-1")
    cluster.wait_for_status(lambda status: status["senders"]["down_nodes"] == ["sender-1"])
    refusal = cluster.run_json("run", "restart", "--run-id", 2, exit_status=1)
    assert (refusal["nodes"], cluster.get_status()["run"]["state"]) == (["sender-1"], "running")
    runs = [cluster.run_json("run", "restart", "--exclude", "sender-1")["run"] for _ in range(2)]
    assert runs[0] == runs[1]
    previous = cluster.run_json("run", "report", "--run-id", 1)
    assert (previous["senders"], previous["without_outcome"]) == (SENDERS, 0)
    current = cluster.run_json("run", "report")
    assert (current["run_id"], current["senders"]) == (2, ["sender-0"])
    assert current["first_frame_id"] == previous["end_frame_id"]


def test_drain_protects_the_capacity_and_waits_for_releases(operator_cluster):
    cluster = operator_cluster
    cluster.start_run(6000, consumer_indexes=[0, 1, 2])
    cluster.wait_for_status(
        lambda status: status["rates"] and status["rates"]["frame_rate_hz"] > 50
    )
    assert "capacity" in cluster.run_json("drain", "receiver-*", exit_status=1)["error"]
    timeout = cluster.run_json("drain", "receiver-[2-3]", "--wait", "--timeout", 2, exit_status=3)
    assert "receiver-3" in timeout["nodes"]
    cluster.start_consumer(3)
    assert cluster.run_json("drain", "--label", "rack=b", "--wait")["nodes"] == RECEIVERS[2:]
    cluster.run_json("drain", "--label", "rack=a", "--force")
    assert cluster.get_status()["receiver_map"][0]["symbols"] == "DDDD"
    cluster.run_json("undrain", "receiver-?")
    assert cluster.get_status()["receivers"]["draining"] == 0


def test_capacity_changes_only_the_selected_receivers(operator_cluster):
    cluster = operator_cluster
    cluster.run_json("capacity", "receiver-1", "--hz", 12.5)
    for bad_value in ("0", "nan"):
        cluster.run_json("capacity", "receiver-1", "--hz", bad_value, exit_status=2)
    refusal = cluster.run_json("capacity", "receiver-[3-4]", "--hz", 1, exit_status=1)
    assert "receiver-4" in refusal["error"]
    nodes = cluster.run_json("status", "--nodes")["receiver_nodes"]
    assert [node["capacity_hz"] for node in nodes] == [100, 12.5, 100, 100]


def test_retire_moves_the_saved_frames_of_a_stopped_receiver(operator_cluster):
    cluster = operator_cluster
    cluster.start_run(100, consumer_indexes=[0, 1, 2])
    status = cluster.wait_for_status(lambda status: status["frames"]["saved"] == 100)
    assert get_receiver(status, "receiver-3")["saved_count"] > 0
    assert cluster.run_json("retire", "receiver-3", exit_status=1)["nodes"] == ["receiver-3"]
    cluster.kill_node("receiver-3")
    cluster.wait_for_status(lambda status: status["receivers"]["down_nodes"] == ["receiver-3"])
    for _ in range(2):
        cluster.run_json("retire", "receiver-3")
    assert cluster.finish_run(100)["reconstructed"] == 100
    moved = cluster.select_records("frame_saved", receiver="receiver-3")[0]
    attempts = cluster.run_json("frames", "--id", moved["frame_id"])["attempts"]
    assert attempts[-1]["result"] == "copied"


def test_commands_pass_a_paused_leader(operator_cluster):
    cluster = operator_cluster
    leader = cluster.get_status()["leader"]
    cluster.nodes[leader].send_signal(signal.SIGSTOP)
    assert cluster.run_json("run", "start", "--wait")["run"]["run_id"] == 1
    replicas = cluster.wait_for_output(
        ["replica", "list"], lambda replicas: replicas["leader"] not in (None, leader)
    )
    assert replicas["tolerated_failure_count"] == 0
    roles = {replica["name"]: replica["role"] for replica in replicas["replicas"]}
    assert roles[leader] == "unreachable"


def test_changes_need_the_operator_key_and_queries_do_not(operator_cluster):
    cluster = operator_cluster
    config = cluster.directory / "observer.toml"
    config.write_text(cluster.cluster_file.read_text().replace("operator.key", "other.key"))
    assert "other.key" in cluster.run_json("run", "start", config=config, exit_status=2)["error"]
    subprocess.run([PROGRAM, "key", "generate", cluster.directory / "other.key"], check=True)
    refusal = cluster.run_json("run", "start", "--timeout", 1, config=config, exit_status=3)
    assert "key" in refusal["error"]
    assert cluster.run_json("status", config=config)["run"]["run_id"] == 0


@pytest.mark.parametrize(
    ("arguments", "expected"),
    [
        ("stauts", "'stauts' is not a command: expected one of scheduler"),
        ("run", "the command is missing: expected one of start"),
        ("drain", "[receivers,--label] is required"),
        ("run start --run-id -1", "expected an integer from 1"),
        ("run start --first-frame-id 18446744073709551615", "to 18446744073709551614"),
        ("frames --first 5 --last 4", "--first 5 is above --last 4"),
        ("frames --outcome gone", "gone"),
        ("events --since yesterday", "'yesterday' is not a time"),
        ("ledger export --data-directory /nonexistent", "/nonexistent"),
    ],
)
def test_bad_input_exits_with_status_2(arguments, expected):
    command = [PROGRAM, *arguments.split()]
    result = subprocess.run(command, capture_output=True, text=True, check=False)
    assert result.returncode == 2
    assert expected in result.stderr


@pytest.mark.parametrize(
    "arguments",
    [
        "config check",
        "config nodes",
        "config targets",
        "host check",
        "status",
        "replica list",
        "bootstrap --name node",
        "replica recover --name node",
        "scheduler --name node",
        "sender --name node",
        "receiver --name node",
        "run start",
        "run report",
        "ledger export",
        "frames",
        "events",
        "diagnose",
    ],
)
def test_config_option_precedes_the_environment(arguments, monkeypatch, tmp_path):
    monkeypatch.setenv("TFB_CONFIG", str(tmp_path / "variable.toml"))
    for options, expected in ([], "variable.toml"), (["--config", "option.toml"], "option.toml"):
        command = [PROGRAM, *arguments.split(), *options]
        result = subprocess.run(command, cwd=tmp_path, capture_output=True, text=True, check=False)
        assert f"{expected}: No such file" in result.stderr
