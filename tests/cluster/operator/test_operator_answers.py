"""Answers that must stay true after a stop, a rename, an outage or bad input."""

import json
import subprocess

import pytest
from cluster_harness import wait_until
from isolated_host import run_on_isolated_host
from local_cluster import PROGRAM, SCHEDULERS, SENDERS, LocalCluster
from sender_lists import change_senders

import tfb

FRAME_COUNT = 20


def publish_frames(cluster, repeat_count=1):
    for name in SENDERS:
        with tfb.PieceProducer(cluster.get_data_directory(name)) as producer:
            for frame_id in repeat_count * list(range(FRAME_COUNT)):
                assert producer.publish_loan(1, frame_id, producer.loan_buffer(64))


def start_first_run(cluster):
    cluster.write_plan(len(SENDERS), 4, FRAME_COUNT, [])
    cluster.run_json("run", "start", "--wait", "--first-frame-id", 0)
    for index in range(4):
        cluster.start_consumer(index)
    cluster.release_emulators()


def test_report_with_discarded_frames_is_the_same_offline(operator_cluster):
    cluster = operator_cluster
    start_first_run(cluster)
    publish_frames(cluster, repeat_count=2)
    cluster.wait_for_output(["run", "report"], lambda report: report["discarded_frames"] > 0)
    report = cluster.finish_run(FRAME_COUNT)
    cluster.nodes["scheduler-0"].terminate()
    cluster.nodes["scheduler-0"].wait()
    command = [PROGRAM, "run", "report", "--json", "--data-directory"]
    output = subprocess.check_output([*command, cluster.get_data_directory("scheduler-0")])
    assert json.loads(output)["discarded_frames"] == report["discarded_frames"] == FRAME_COUNT


def test_final_report_ignores_ids_that_are_repeated_after_the_stop(operator_cluster):
    cluster = operator_cluster
    start_first_run(cluster)
    publish_frames(cluster)
    report = cluster.finish_run(FRAME_COUNT)
    for name in SENDERS:
        with tfb.PieceProducer(cluster.get_data_directory(name)) as producer:
            wait_until(lambda: not producer.get_run().is_active)
            assert producer.publish_loan(1, 0, producer.loan_buffer(64))
            wait_until(lambda: "duplicate_piece" in [e.outcome for e in producer.poll_events()])
    # A sender reports its first discard at once, so it precedes the start of the next run.
    cluster.run_json("run", "start", "--wait")
    assert cluster.run_json("run", "report", "--run-id", 1) == report


def test_status_without_a_majority_calls_no_sender_down(operator_cluster):
    cluster = operator_cluster
    for name in cluster.list_followers():
        cluster.kill_node(name)
    status = cluster.wait_for_status(lambda status: not status["has_majority"])
    assert (status["senders"]["up"], status["senders"]["down_nodes"]) == (None, [])
    assert cluster.run_json("frames", "--waiting", exit_status=3)["frames"] == []


def list_active_findings(report):
    return [(entry["cause"], entry["nodes"]) for entry in report["findings"] if entry["is_active"]]


def test_diagnose_names_a_receiver_that_died_while_no_leader_ran(operator_cluster):
    cluster = operator_cluster
    for name in [*SCHEDULERS, "receiver-2"]:
        cluster.kill_node(name)
    for name in SCHEDULERS:
        cluster.start_node(name)
    expected = ("receiver_down", ["receiver-2"])
    cluster.wait_for_output(["diagnose"], lambda report: expected in list_active_findings(report))


def test_killed_sender_is_down_for_every_leader(operator_cluster):
    cluster = operator_cluster
    for name in SCHEDULERS:  # No replica keeps the senders' first subscriptions.
        cluster.kill_node(name)
        cluster.start_node(name)
        cluster.wait_for_voters()
    cluster.run_json("run", "start", "--wait")
    cluster.kill_node("sender-1")
    cluster.wait_for_status(lambda status: status["sender_nodes"][1]["condition"])
    leader = cluster.get_status()["leader"]
    cluster.kill_node(leader)
    expected = ("replica_unreachable", [leader])
    cluster.wait_for_output(["diagnose"], lambda report: expected in list_active_findings(report))
    conditions = cluster.select_records("condition_observed", node="sender-1")
    assert conditions[-1]["condition"] == "disconnected"


def test_replica_without_a_majority_does_not_deny_a_run(operator_cluster):
    operator_cluster.run_json("run", "start", "--wait")
    leader = operator_cluster.get_status()["leader"]
    for name in set(SCHEDULERS) - {leader}:
        operator_cluster.kill_node(name)
    wait_until(lambda: not operator_cluster.has_majority())
    for query in ("run report --run-id 2", "frames --run-id 2", "frames --id 5"):
        report = operator_cluster.run_json(*query.split(), "--timeout", 5, exit_status=3)
        assert "no scheduler majority, so that may be out of date" in report["error"]


def test_piece_before_an_open_start_names_no_readout(operator_cluster):
    cluster = operator_cluster
    change_senders(cluster, [*SENDERS, "sender-2"])
    cluster.run_json("run", "start", "--wait")
    for name, frame_ids in {"sender-0": [7, 8], "sender-1": [7, 8], "sender-2": [8]}.items():
        with tfb.PieceProducer(cluster.get_data_directory(name)) as producer:
            for frame_id in frame_ids:
                assert producer.publish_loan(1, frame_id, producer.loan_buffer(64))
    cluster.wait_for_status(lambda status: status["run"]["first_frame_id"] == 8)
    assert cluster.select_records("condition_observed", condition="readout_late") == []


def test_wrong_key_is_no_loss_of_the_majority(operator_cluster):
    cluster = operator_cluster
    subprocess.run([PROGRAM, "key", "generate", cluster.directory / "other.key"], check=True)
    config = cluster.directory / "other.toml"
    config.write_text(cluster.cluster_file.read_text().replace("cluster.key", "other.key"))
    assert "another key" in cluster.run_json("diagnose", config=config, exit_status=3)["error"]
    assert "NO MAJORITY" not in cluster.run_command("status", config=config).stdout


def test_wait_for_a_dead_sender_ends_as_a_timeout(operator_cluster):
    cluster = operator_cluster
    cluster.kill_node("sender-1")
    cluster.wait_for_status(lambda status: status["senders"]["down_nodes"] == ["sender-1"])
    error = cluster.run_json("run", "start", "--wait", "--timeout", 2, exit_status=3)
    assert "sender-1" in error["nodes"]


def test_repeated_restart_after_a_stop_starts_no_run(operator_cluster):
    cluster = operator_cluster
    cluster.run_json("run", "start", "--wait", "--first-frame-id", 0)
    cluster.run_json("run", "stop", "--wait")
    error = cluster.run_json("run", "restart", "--exclude", "sender-1", exit_status=1)
    assert ("no run is active" in error["error"], cluster.get_status()["run"]["run_id"]) == (
        True,
        1,
    )


@pytest.mark.parametrize(
    "arguments",
    ["frames --limit 0", "drain", "capacity receiver-0 --hz 0", "capacity receiver-0 --hz 0,5"],
)
def test_bad_option_gives_a_json_error(tmp_path, arguments):
    cluster = LocalCluster(tmp_path)
    for key_file in ("cluster.key", "operator.key"):
        subprocess.run([PROGRAM, "key", "generate", tmp_path / key_file], check=True)
    assert cluster.run_json(*arguments.split(), exit_status=2)["error"]


@run_on_isolated_host
def test_sender_starts_in_the_space_that_the_host_check_requires(tmp_path):
    cluster = LocalCluster(tmp_path)
    subprocess.run([PROGRAM, "key", "generate", tmp_path / "cluster.key"], check=True)
    (tmp_path / "data").mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "tmpfs", tmp_path / "data"], check=True)
    for size_mib in range(2, 32):
        subprocess.run(["mount", "-o", f"remount,size={size_mib}m", tmp_path / "data"], check=True)
        report = cluster.run_json("host", "check", "--host", "sender-0", exit_status=None)
        if all(f["severity"] == "ok" for f in report["findings"] if f["check"] == "space"):
            break
    cluster.start_node("sender-0")
    with tfb.PieceProducer(cluster.get_data_directory("sender-0")):
        assert cluster.nodes["sender-0"].poll() is None
    cluster.stop_cluster()
