"""`tfb-cluster up`, and faults that need processes outside a scenario."""

import os
import shutil
import signal
import subprocess
from contextlib import suppress

import pytest
from cluster_harness import (
    PROGRAM_DIRECTORY,
    find_processes,
    run_launcher,
    wait_until,
)
from manual_cluster import FRAME_COUNT, ManualCluster

from tfb_cluster.toml_table import format_table


@pytest.fixture
def cluster(tmp_path):
    instance = ManualCluster(tmp_path)
    yield instance
    for pid in find_processes(tmp_path):
        with suppress(ProcessLookupError):
            os.kill(pid, signal.SIGKILL)
    for child in instance.children:
        child.wait()


def test_up_builds_frames_and_keeps_the_ledger_across_a_restart(cluster):
    launcher = cluster.start_nodes()
    cluster.start_load()
    wait_until(lambda: cluster.get_status()["frames"]["reconstructed"] == FRAME_COUNT)
    launcher.send_signal(signal.SIGINT)
    assert launcher.wait(60) == 0
    assert not find_processes(cluster.cluster_file)
    cluster.start_nodes()
    wait_until(cluster.has_majority)
    assert cluster.get_status()["frames"]["reconstructed"] == FRAME_COUNT


def test_host_shares_form_one_cluster_and_an_empty_share_rejoins(cluster):
    cluster.start_nodes("--host", "left", "--bootstrap")
    right = cluster.start_nodes("--host", "right", "--bootstrap")
    cluster.run_operator("run", "start", "--wait")
    right.terminate()
    assert right.wait(60) == 0
    shutil.rmtree(cluster.directory / "data" / "scheduler-2")
    cluster.start_nodes("--host", "right")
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
    cluster.start_nodes("--job", "job-1")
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
    cluster.start_nodes()
    cluster.run_operator("run", "start", "--wait")
    for role in ("scheduler", "sender", "receiver"):
        options = ("--config", cluster.cluster_file, "--name", f"{role}-0")
        assert cluster.start_program(PROGRAM_DIRECTORY / "tfb", role, *options).wait(30) == 1
    assert len(cluster.select_records("receiver_registered", receiver="receiver-0")) == 1


def test_second_receiver_with_one_name_supersedes_a_paused_first(cluster):
    cluster.start_nodes()
    emulators = cluster.start_load()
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
    cluster.start_nodes()
    emulators = cluster.start_load({"action": "crash_on_frame", "at_s": 0, "frame_id": 20})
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
