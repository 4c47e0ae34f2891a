"""Replicas that move back, change their position, or are recovered by another user."""

import os
import shutil
import signal
import subprocess
from functools import partial

import pytest
from cluster_harness import get_loopback_prefix, wait_until
from local_cluster import PROGRAM, SCHEDULERS, LocalCluster

MOVED = SCHEDULERS[2]
SERVICE_USER_ID = 65534


def test_replica_moves_back_to_a_machine_that_has_learned_of_its_replacement(operator_cluster):
    cluster = operator_cluster
    original_text = cluster.cluster_file.read_text()
    original_file = cluster.directory / "original.toml"
    original_file.write_text(original_text)
    addresses = [f"{get_loopback_prefix()}.{number}" for number in (11, 12, 30)]
    moved_text = original_text.replace(
        f'"{get_loopback_prefix()}.[11-13]"\ndata_directory = "data/',
        f'{addresses}\ndata_directory = "spare/',
    )
    for text in (moved_text, original_text):
        cluster.kill_node(MOVED)
        cluster.cluster_file.write_text(text)
        cluster.run_json("replica", "replace", MOVED)
        cluster.wait_for_status(lambda status: status["tolerated_failure_count"] == 0)
        if text == moved_text:
            for _ in range(2):
                cluster.start_node(MOVED, original_file)
                assert cluster.nodes[MOVED].wait(60) == 4
        cluster.start_node(MOVED)
        cluster.wait_for_voters()
        assert cluster.nodes[MOVED].poll() is None


def test_new_position_is_refused_and_the_former_order_still_starts(operator_cluster):
    cluster = operator_cluster
    index_file = cluster.get_data_directory(SCHEDULERS[0]) / "replica_index"
    wait_until(index_file.exists)
    for name in SCHEDULERS:
        cluster.kill_node(name)
    reordered_file = cluster.directory / "reordered.toml"
    reordered_file.write_text(
        cluster.cluster_file.read_text().replace('"scheduler-[0-2]"', str(SCHEDULERS[::-1]))
    )
    result = cluster.run_command("scheduler", "--name", SCHEDULERS[0], config=reordered_file)
    assert result.returncode == 1
    assert "is scheduler number 3 in the cluster file" in result.stderr
    # Release 0.2.0 wrote no such file. A start that no peer accepts must not record its index.
    index_file.unlink()
    cluster.start_node(SCHEDULERS[0], reordered_file)
    status_command = partial(cluster.run_command, "status", "--json", config=reordered_file)
    wait_until(lambda: "has_majority" in status_command().stdout)
    cluster.kill_node(SCHEDULERS[0])
    for name in SCHEDULERS:
        cluster.start_node(name)
    cluster.wait_for_voters()


def test_forcing_every_replica_leaves_the_last_one_serving(operator_cluster):
    cluster = operator_cluster
    for name in SCHEDULERS:
        cluster.nodes[name].send_signal(signal.SIGSTOP)
    for name in SCHEDULERS:
        cluster.kill_node(name)
        cluster.run_json("replica", "recover", "--force", "--name", name)
    for name in SCHEDULERS:
        cluster.start_node(name)
    for name in SCHEDULERS[:-1]:
        assert cluster.nodes[name].wait(60) == 1
        shutil.rmtree(cluster.get_data_directory(name))
        cluster.start_node(name)
    cluster.wait_for_voters()


def test_recover_without_force_reports_damage_and_changes_no_file(operator_cluster):
    cluster = operator_cluster
    cluster.kill_node(MOVED)
    directory = cluster.get_data_directory(MOVED)
    with (directory / "consensus.log").open("r+b") as file:
        file.seek(-100, os.SEEK_END)
        file.write(b"damage")
    paths = sorted(directory.iterdir())
    result = cluster.run_command("replica", "recover", "--name", MOVED)
    assert "consensus.log is torn or corrupt" in result.stderr
    assert sorted(directory.iterdir()) == paths
    cluster.start_node(MOVED)
    wait_until((directory / "consensus.log.damaged").exists)


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can create files for another user")
def test_storage_commands_of_root_leave_the_files_to_the_directorys_owner(tmp_path):
    cluster = LocalCluster(tmp_path)
    for key_file in ("cluster.key", "operator.key"):
        subprocess.run([PROGRAM, "key", "generate", tmp_path / key_file], check=True)
    (tmp_path / "data").mkdir()
    os.chown(tmp_path / "data", SERVICE_USER_ID, SERVICE_USER_ID)
    for command in (["bootstrap"], ["replica", "recover", "--force"]):
        cluster.run_json(*command, "--name", MOVED)
        statuses = [path.stat() for path in (tmp_path / "data").rglob("*")]
        assert len(statuses) == 3
        assert {(status.st_uid, status.st_gid) for status in statuses} == {(SERVICE_USER_ID,) * 2}


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can create files for another user")
def test_archive_of_root_leaves_the_ledger_to_the_directorys_owner(operator_cluster):
    cluster = operator_cluster
    cluster.run_json("run", "start", "--wait")
    directory = cluster.get_data_directory(MOVED)
    export = ("ledger", "export", "--data-directory", directory)
    wait_until(lambda: "run_changed" in cluster.run_command(*export).stdout)
    cluster.kill_node(MOVED)
    for path in (directory, *directory.rglob("*")):
        os.chown(path, SERVICE_USER_ID, SERVICE_USER_ID)
    options = ("--before-run", 1, "--output-directory", cluster.directory / "archive")
    assert cluster.run_json("ledger", "archive", "--name", MOVED, *options)["record_count"] > 0
    assert {path.stat().st_uid for path in directory.rglob("*")} == {SERVICE_USER_ID}


def write_duplicate_file(cluster, name):
    addresses = [f"{get_loopback_prefix()}.{number}" for number in (11, 12, 13)]
    addresses[SCHEDULERS.index(name)] = f"{get_loopback_prefix()}.30"
    other_file = cluster.directory / "other.toml"
    other_file.write_text(
        cluster.cluster_file.read_text()
        .replace(f'"{get_loopback_prefix()}.[11-13]"', str(addresses))
        .replace('"data/', '"other/')
    )
    return other_file


@pytest.mark.parametrize("name", [SCHEDULERS[0], SCHEDULERS[2]])
def test_second_scheduler_with_the_same_name_exits(operator_cluster, name):
    cluster = operator_cluster
    original = cluster.nodes[name]
    cluster.start_node(name, write_duplicate_file(cluster, name))
    assert cluster.nodes[name].wait(60) == 4
    cluster.wait_for_voters()
    assert original.poll() is None


def test_log_that_is_older_than_the_archive_is_not_forced_with_that_ledger(operator_cluster):
    cluster = operator_cluster
    directory = cluster.get_data_directory(MOVED)
    old_log = (directory / "consensus.log").read_bytes()
    for _ in range(2):
        cluster.run_json("run", "start", "--wait")
        cluster.run_json("run", "stop", "--wait")
    report = ("run", "report", "--run-id", 2, "--data-directory", directory)
    cluster.wait_for_output(report, lambda report: report["is_final"])
    cluster.kill_node(MOVED)
    options = ("--before-run", 2, "--output-directory", cluster.directory / "archive")
    cluster.run_json("ledger", "archive", "--name", MOVED, *options)
    (directory / "consensus.log").write_bytes(old_log)
    result = cluster.run_command("replica", "recover", "--force", "--name", MOVED)
    assert result.returncode == 1
    assert "is archived up to index" in result.stderr
    assert (directory / "consensus.log").read_bytes() == old_log


def test_replica_without_a_leader_does_not_end_a_process_as_duplicate(operator_cluster):
    cluster = operator_cluster
    for name in SCHEDULERS:
        cluster.kill_node(name, wipes_disk=True)
    # A recovery needs all three, so these two have no leader, like a minority that is cut off.
    for name in SCHEDULERS[1:]:
        cluster.start_node(name)
    processes = [cluster.nodes[MOVED]]
    cluster.start_node(MOVED, write_duplicate_file(cluster, MOVED))
    processes.append(cluster.nodes[MOVED])
    with pytest.raises(subprocess.TimeoutExpired):
        processes[1].wait(2)
    assert processes[0].poll() is None
