"""`tfb-cluster up`, and faults that need processes outside a scenario."""

import os
import shutil
import signal
import subprocess
from contextlib import suppress

import pytest
from cluster_harness import (
    LAUNCHER,
    PROGRAM_DIRECTORY,
    find_processes,
    run_launcher,
    wait_until,
)
from local_cluster import LocalCluster

from tfb_cluster.toml_table import format_table

FRAME_COUNT = 100
CLUSTER_FILE = """
cluster_id = "up-test"

[[scheduler_group]]
names = "scheduler-[0-2]"
hosts = ["left", "left", "right"]
addresses = "{prefix}.[1-3]"
data_directory = "data/{{name}}"

[[sender_group]]
names = "sender-0"
hosts = "left"
addresses = "{prefix}.4"
data_directory = "data/{{name}}"
buffer_bytes = 2_000_000

[[receiver_group]]
names = "receiver-[0-1]"
hosts = "right"
addresses = "{prefix}.[5-6]"
data_directory = "data/{{name}}"
slot_bytes = 4096
slot_count = 64
capacity_hz = 100
"""


def start_nodes(cluster, *options):
    return cluster.start_program(LAUNCHER, "up", cluster.cluster_file, *options)


def start_load(cluster, *events):
    """Returns the reconstruction emulators."""
    cluster.write_plan(1, 2, FRAME_COUNT, events)
    cluster.run_operator("run", "start", "--wait")
    cluster.start_emulator("readout", 0, "data/sender-0")
    emulators = [cluster.start_emulator("reconstruction", i, f"data/receiver-{i}") for i in (0, 1)]
    cluster.release_emulators()
    return emulators


@pytest.fixture
def cluster(tmp_path):
    instance = LocalCluster(tmp_path, CLUSTER_FILE)
    yield instance
    for pid in find_processes(tmp_path):
        with suppress(ProcessLookupError):
            os.kill(pid, signal.SIGKILL)
    for child in instance.children:
        child.wait()


def test_up_builds_frames_and_keeps_the_ledger_across_a_restart(cluster):
    launcher = start_nodes(cluster)
    start_load(cluster)
    wait_until(lambda: cluster.get_status()["frames"]["reconstructed"] == FRAME_COUNT)
    launcher.send_signal(signal.SIGINT)
    assert launcher.wait(60) == 0
    assert not find_processes(cluster.cluster_file)
    start_nodes(cluster)
    wait_until(cluster.has_majority)
    assert cluster.get_status()["frames"]["reconstructed"] == FRAME_COUNT


def test_host_shares_form_one_cluster_and_an_empty_share_rejoins(cluster):
    start_nodes(cluster, "--host", "left", "--bootstrap")
    right = start_nodes(cluster, "--host", "right", "--bootstrap")
    cluster.run_operator("run", "start", "--wait")
    right.terminate()
    assert right.wait(60) == 0
    shutil.rmtree(cluster.directory / "data" / "scheduler-2")
    start_nodes(cluster, "--host", "right")
    wait_until(lambda: cluster.get_status()["tolerated_failure_count"] == 1)
    assert cluster.get_status()["run"]["state"] == "running"


def test_jobs_are_checked_and_started_by_name(cluster):
    group = {
        "job_names": "job-*",
        "job_count": 2,
        "data_directory": "data/{name}",
        "slot_bytes": 4096,
        "capacity_hz": 1,
    }
    with cluster.cluster_file.open("a") as output:
        output.write("\n" + format_table("[[receiver_group]]", group))
    start_nodes(cluster, "--job", "job-1")
    wait_until(cluster.has_majority)
    wait_until(lambda: cluster.select_records("receiver_registered", receiver="job-1"))
    command = [
        PROGRAM_DIRECTORY / "tfb",
        "host",
        "check",
        "--config",
        cluster.cluster_file,
        "--host",
        "middle",
        "--job",
    ]
    result = subprocess.run([*command, "job-2"], capture_output=True, text=True, check=False)
    assert result.returncode != 2 and "addresses" in result.stdout, result.stdout + result.stderr
    assert subprocess.run([*command, "other"], check=False).returncode == 2


def test_unknown_host_and_bad_cluster_file_exit_with_status_2(cluster):
    result = run_launcher("up", cluster.cluster_file, "--host", "middle")
    assert (result.returncode, "--host middle has no node" in result.stderr) == (2, True)
    cluster.cluster_file.write_text("colour = 1\n" + cluster.cluster_file.read_text())
    result = run_launcher("up", cluster.cluster_file)
    assert (result.returncode, "colour" in result.stderr) == (2, True)


def test_second_process_on_one_data_directory_is_refused(cluster):
    start_nodes(cluster)
    cluster.run_operator("run", "start", "--wait")
    for role in ("scheduler", "sender", "receiver"):
        options = ("--config", cluster.cluster_file, "--name", f"{role}-0")
        assert cluster.start_program(PROGRAM_DIRECTORY / "tfb", role, *options).wait(30) == 1
    assert len(cluster.select_records("receiver_registered", receiver="receiver-0")) == 1


def test_second_receiver_with_one_name_supersedes_a_paused_first(cluster):
    start_nodes(cluster)
    emulators = start_load(cluster)
    (first_pid,) = (
        pid for pid, words in find_processes(cluster.cluster_file).items() if "receiver-0" in words
    )
    other_file = cluster.directory / "other.toml"
    other_file.write_text(cluster.cluster_file.read_text().replace("data/", "other/"))
    wait_until(lambda: cluster.get_status()["frames"]["saved"] > 10)
    options = ("--config", other_file, "--name", "receiver-0")
    os.kill(first_pid, signal.SIGSTOP)
    second = cluster.start_program(PROGRAM_DIRECTORY / "tfb", "receiver", *options)
    wait_until(
        lambda: len(cluster.select_records("receiver_registered", receiver="receiver-0")) > 1
    )
    os.kill(first_pid, signal.SIGCONT)
    wait_until(lambda: first_pid not in find_processes(cluster.cluster_file))
    emulators[0].kill()
    emulators[0].wait()
    cluster.start_emulator("reconstruction", 0, "other/receiver-0")
    wait_until(lambda: cluster.get_status()["frames"]["reconstructed"] == FRAME_COUNT)
    assert second.poll() is None
    assert len(cluster.select_records("receiver_registered", receiver="receiver-0")) == 2
    saved_records = cluster.select_records("frame_saved", is_copy=False)
    assert sorted(record["frame_id"] for record in saved_records) == list(range(FRAME_COUNT))


@pytest.mark.parametrize("has_quarantine_directory", [False, True])
def test_frame_that_crashes_reconstruction_is_recorded_as_failed(
    cluster, monkeypatch, has_quarantine_directory
):
    if has_quarantine_directory:
        monkeypatch.setenv("TFB_QUARANTINE_DIRECTORY", str(cluster.directory / "disk/quarantine"))
    start_nodes(cluster)
    emulators = start_load(cluster, {"action": "crash_on_frame", "at_s": 0, "frame_id": 20})
    crashed_indexes = []

    def restart_crashed_emulators():
        for index, emulator in enumerate(emulators):
            if emulator.poll() is not None:
                crashed_indexes.append(index)
                data_directory = f"data/receiver-{index}"
                emulators[index] = cluster.start_emulator("reconstruction", index, data_directory)
        reconstructed_count = cluster.get_status()["frames"]["reconstructed"]
        return reconstructed_count == FRAME_COUNT - 1 and len(crashed_indexes) >= 6

    wait_until(restart_crashed_emulators)
    (failure,) = wait_until(lambda: cluster.select_records("frame_released", result="failed"))
    assert failure["frame_id"] == 20
    second_index = int(failure["receiver"].removeprefix("receiver-"))
    assert crashed_indexes == [1 - second_index] * 3 + [second_index] * 3
    parent = "disk" if has_quarantine_directory else f"data/{failure['receiver']}"
    (path,) = cluster.directory.glob("**/quarantine/*-20.tfb")
    assert path.parent == cluster.directory / parent / "quarantine"
