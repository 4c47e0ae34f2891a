"""`tfb ledger archive` on a running cluster, one replica at a time."""

import json
import shutil

from cluster_harness import wait_until
from ledger_archives import archive_replica, start_idle_run
from local_cluster import SCHEDULERS


def test_archived_run_is_read_from_the_archive(operator_cluster, tmp_path):
    cluster = operator_cluster
    cluster.start_run(100)
    report = cluster.finish_run(100)
    cluster.run_json("run", "start", "--wait")
    for name in SCHEDULERS:
        arguments = ["ledger", "archive", "--name", name, "--before-run", 2]
        arguments += ["--output-directory", tmp_path / "archive" / name]
        assert cluster.run_command(*arguments).returncode != 0  # The replica is running.
        cluster.wait_for_output(["run", "report", "--replica", name], lambda r: r["run_id"] == 2)
        cluster.kill_node(name)
        assert cluster.run_json(*arguments)["record_count"] > 300
        cluster.start_node(name)
        cluster.wait_for_voters()

    archived = cluster.run_json(
        "run", "report", "--run-id", 1, "--data-directory", tmp_path / "archive" / SCHEDULERS[0]
    )
    assert archived == {**report, "has_majority": None}
    refusal = cluster.run_command("run", "report", "--run-id", 1)
    assert (refusal.returncode, "archived" in refusal.stderr) == (1, True)
    export = cluster.run_command("ledger", "export")
    first_record = json.loads(export.stdout.splitlines()[0])
    assert (export.returncode, first_record["type"], first_record["run_id"]) == (
        0,
        "run_changed",
        2,
    )
    export = cluster.run_command(
        "ledger", "export", "--data-directory", tmp_path / "archive" / SCHEDULERS[0]
    )
    records = [json.loads(line) for line in export.stdout.splitlines()]
    assert {record["run_id"] for record in records if "run_id" in record} == {1}


def test_repeat_restores_the_names_file_of_its_copy(operator_cluster, tmp_path):
    cluster = operator_cluster
    name = SCHEDULERS[0]
    start_idle_run(cluster, 1)
    start_idle_run(cluster, 2)
    cluster.kill_node(name)
    archive_replica(cluster, name, 1, tmp_path / "first")
    # The original ledger and a pending copy are the state after an interrupted command.
    ledger_directory = cluster.get_data_directory(name) / "ledger"
    shutil.copytree(ledger_directory, tmp_path / "original")
    archive_replica(cluster, name, 2, tmp_path / "second")
    shutil.rmtree(ledger_directory)
    (tmp_path / "original").rename(ledger_directory)
    (end_file,) = tmp_path.glob("second/ledger/*.end")
    end_file.with_suffix(".pending").touch()
    (names_file,) = tmp_path.glob("second/ledger/*.names")
    expected_bytes = names_file.read_bytes()
    names_file.unlink()

    archive_replica(cluster, name, 2, tmp_path / "second")
    assert names_file.read_bytes() == expected_bytes


def test_receiver_restart_is_diagnosed_after_an_archive(operator_cluster, tmp_path):
    cluster = operator_cluster
    start_idle_run(cluster, 1)
    for name in SCHEDULERS:
        cluster.kill_node(name)
        archive_replica(cluster, name, 1, tmp_path / "archive" / name)
    cluster.kill_node("receiver-3")
    for name in ["receiver-3", *SCHEDULERS]:
        cluster.start_node(name)
    leader = cluster.wait_for_voters()["leader"]
    wait_until(lambda: cluster.select_records("receiver_registered"))

    def list_down_receivers():
        findings = cluster.run_json("diagnose")["findings"]
        return [item["nodes"] for item in findings if item["cause"] == "receiver_down"]

    assert list_down_receivers() == [["receiver-3"]]
    # A replica that has got a new disk lacks this file.
    (names_file,) = cluster.get_data_directory(leader).glob("ledger/*.names")
    names_file.unlink()
    assert wait_until(list_down_receivers) == [["receiver-3"]]
