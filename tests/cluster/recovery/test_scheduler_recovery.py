"""Recovery of the schedulers from restarts, old logs and damaged ledgers."""

import ctypes
import shutil
import signal
import time
from functools import partial

import pytest
from cluster_harness import wait_until
from local_cluster import RECEIVERS, SCHEDULERS, SENDERS

from tfb_cluster.checker.records import Outcome, parse_readout_record

NODES = SENDERS + RECEIVERS


def kill_schedulers(cluster):
    for name in SCHEDULERS:
        cluster.kill_node(name)


def start_schedulers(cluster):
    for name in SCHEDULERS:
        cluster.start_node(name)


def wait_for_blocked_recovery(cluster, reason):
    status = cluster.wait_for_status(lambda status: status["recovery_obstacle"] == reason)
    assert not status["has_majority"]
    assert f"RECOVERY WAITS ({reason})" in cluster.run_command("status").stdout
    findings = cluster.run_json("diagnose", exit_status=3)["findings"]
    assert reason in [finding["cause"] for finding in findings if finding["is_active"]]


def restore_directory(copy, directory):
    shutil.rmtree(directory)
    shutil.copytree(copy, directory)


def run_between_copies(cluster, copy_directory):
    """Leaves the schedulers stopped, with copies of their directories before and after a run."""
    kill_schedulers(cluster)
    for name in SCHEDULERS:
        shutil.copytree(cluster.get_data_directory(name), copy_directory / "old" / name)
    start_schedulers(cluster)
    cluster.wait_for_voters()
    cluster.start_run(100)
    report = cluster.finish_run(100)
    kill_schedulers(cluster)
    for name in SCHEDULERS:
        shutil.copytree(cluster.get_data_directory(name), copy_directory / "new" / name)
    return report


@pytest.mark.parametrize("signal_number", [signal.SIGTERM, signal.SIGKILL])
def test_two_replicas_of_three_build_after_restarts(operator_cluster, signal_number):
    cluster = operator_cluster
    cluster.kill_node(SCHEDULERS[2])
    for names in (SCHEDULERS[:1], SCHEDULERS[1:2], SCHEDULERS[:2]):
        for name in names:
            cluster.nodes[name].send_signal(signal_number)
            cluster.nodes[name].wait()
        for name in names:
            cluster.start_node(name)
        cluster.wait_for_status(lambda status: status["has_majority"])
    cluster.start_run(50)
    assert cluster.finish_run(50)["reconstructed"] == 50


def test_restarted_replica_awaits_its_predecessors_restart_record(operator_cluster):
    """A reader of /proc keeps the memory of a process attached after its exit."""
    cluster = operator_cluster
    cluster.kill_node(SCHEDULERS[0])
    segment_ids = wait_until(cluster.list_restart_records)
    cluster.kill_node(SCHEDULERS[2])
    libc = ctypes.CDLL(None)
    libc.shmat.restype = ctypes.c_void_p
    addresses = [libc.shmat(int(segment_id), None, 0) for segment_id in segment_ids]
    cluster.start_node(SCHEDULERS[0])
    time.sleep(0.3)
    for address in addresses:
        assert libc.shmdt(ctypes.c_void_p(address)) == 0
    cluster.wait_for_status(lambda status: status["has_majority"])


def test_old_disk_forms_no_majority_with_a_lagging_replica(operator_cluster, tmp_path):
    cluster = operator_cluster
    current, restored, lagging = SCHEDULERS
    cluster.kill_node(lagging)
    shutil.copy(cluster.get_data_directory(restored) / "consensus.log", tmp_path)
    cluster.start_run(50)
    report = cluster.finish_run(50)
    kill_schedulers(cluster)
    shutil.copy(tmp_path / "consensus.log", cluster.get_data_directory(restored))
    cluster.start_node(restored)
    cluster.start_node(lagging)
    for _ in range(3):
        assert not cluster.wait_for_status(lambda status: True)["has_majority"]
    cluster.start_node(current)
    cluster.wait_for_voters()
    assert cluster.run_json("run", "report") == report


def test_scrub_repairs_damage_on_each_replica_in_turn(operator_cluster):
    cluster = operator_cluster
    cluster.start_run(50)
    report = cluster.finish_run(50)

    def has_whole_run(directory):
        arguments = ("run", "report", "--data-directory", directory)
        return cluster.run_json(*arguments, exit_status=None) == {**report, "has_majority": None}

    for directory in map(cluster.get_data_directory, SCHEDULERS):
        wait_until(partial(has_whole_run, directory))
        segment = min((directory / "ledger").glob("*.segment"))
        with segment.open("r+b") as file:
            file.seek(segment.stat().st_size // 2)
            file.write(b"damage")
        wait_until(segment.with_suffix(".segment.removed").exists)
        wait_until(partial(has_whole_run, directory))
    cluster.wait_for_output(["run", "report"], lambda output: output == report)


def test_old_disks_wait_until_newer_ones_are_restored(operator_cluster, tmp_path):
    cluster = operator_cluster
    report = run_between_copies(cluster, tmp_path)
    for name in SCHEDULERS:
        restore_directory(tmp_path / "old" / name, cluster.get_data_directory(name))
    start_schedulers(cluster)
    wait_for_blocked_recovery(cluster, "log_incomplete")
    for name in SCHEDULERS[1:]:
        cluster.kill_node(name)
        restore_directory(tmp_path / "new" / name, cluster.get_data_directory(name))
    for name in SCHEDULERS[1:]:
        cluster.start_node(name)
    cluster.wait_for_voters()
    assert cluster.run_json("run", "report") == report


def test_ledgers_that_are_ahead_of_the_logs_need_a_forced_recovery(operator_cluster, tmp_path):
    cluster = operator_cluster
    run_between_copies(cluster, tmp_path)
    for name in NODES:
        cluster.kill_node(name, wipes_disk=True)
    for name in SCHEDULERS:
        shutil.copy(tmp_path / "old" / name / "consensus.log", cluster.get_data_directory(name))
    start_schedulers(cluster)
    wait_for_blocked_recovery(cluster, "log_incomplete")
    kill_schedulers(cluster)
    ends = {name: cluster.run_json("replica", "recover", "--name", name) for name in SCHEDULERS}
    newest = max(ends, key=lambda name: (ends[name]["term"], ends[name]["index"]))
    cluster.run_json("replica", "recover", "--name", newest, "--force")
    start_schedulers(cluster)
    assert cluster.wait_for_voters()["run"]["run_id"] == 0


def lose_first_frames(cluster, copy_directory, is_run_start_lost=False):
    """Builds frames 0 to 59, and leaves the schedulers stopped, with disks from before them.

    Receiver 3 has no worker, so it still has its frames.
    """
    cluster.write_plan(len(SENDERS), len(RECEIVERS), 60, [])
    if not is_run_start_lost:
        cluster.run_json("run", "start", "--wait")
    leader = cluster.get_status()["leader"]
    kill_schedulers(cluster)
    shutil.copy(cluster.get_data_directory(leader) / "consensus.log", copy_directory)
    start_schedulers(cluster)
    cluster.wait_for_voters()
    if is_run_start_lost:
        cluster.run_json("run", "start", "--wait")
    for index, name in enumerate(SENDERS):
        cluster.start_emulator("readout", index, cluster.get_data_directory(name))
    for index in range(3):
        cluster.start_consumer(index)
    cluster.release_emulators()
    cluster.wait_for_output(["run", "report"], lambda report: report["saved"] == 60)
    queued_count = len(cluster.select_records("frame_saved", receiver=RECEIVERS[3]))
    assert queued_count > 0
    cluster.wait_for_status(
        lambda status: all(
            sender["held_piece_count"] == queued_count for sender in status["sender_nodes"]
        )
    )
    for name in SCHEDULERS:
        cluster.kill_node(name, wipes_disk=True)
        cluster.get_data_directory(name).mkdir()
        shutil.copy(copy_directory / "consensus.log", cluster.get_data_directory(name))


def force_recovery(cluster):
    cluster.run_json("replica", "recover", "--name", SCHEDULERS[0], "--force")
    start_schedulers(cluster)


def expect_restored_frames(cluster):
    cluster.wait_for_output(["run", "report"], lambda report: report["saved"] == 60)
    cluster.start_consumer(3)
    assert cluster.finish_run(60)["reconstructed"] == 60
    assert cluster.select_records("condition_observed", condition="decisions_lost")


def test_forced_recovery_restores_what_running_nodes_know(operator_cluster, tmp_path):
    cluster = operator_cluster
    lose_first_frames(cluster, tmp_path)
    force_recovery(cluster)
    expect_restored_frames(cluster)
    owners = {record["receiver"] for record in cluster.select_records("frame_saved", is_copy=True)}
    assert owners == {RECEIVERS[3]}


def test_forced_recovery_under_load_contradicts_no_readout(operator_cluster):
    cluster = operator_cluster
    frame_count = 700
    cluster.start_run(frame_count, frame_period_ms=3)

    def read_outcomes():
        record = (cluster.directory / "readout-0.record").read_bytes()
        return parse_readout_record(record, 0, frame_count).outcomes

    cluster.wait_for_output(["run", "report"], lambda report: report["total"] > 0)
    cluster.kill_node(SCHEDULERS[0])
    wait_until(lambda: read_outcomes()[frame_count // 2] != Outcome.NONE)
    for name in SCHEDULERS[1:]:
        cluster.kill_node(name, wipes_disk=True)
    force_recovery(cluster)
    report = cluster.finish_run(frame_count)
    wait_until(lambda: Outcome.NONE not in read_outcomes())
    saved_ids = {
        record["frame_id"] for record in cluster.select_records("frame_saved", is_copy=False)
    }
    for record in cluster.select_records("frame_records_lost", outcome="saved"):
        saved_ids.update(range(record["first_frame_id"], record["last_frame_id"] + 1))
    assert saved_ids == {
        frame_id for frame_id, outcome in enumerate(read_outcomes()) if outcome == Outcome.SAVED
    }
    assert report["reconstructed"] == len(saved_ids)
    assert report["dropped_by_reason"]["missing_piece"] == 0


@pytest.mark.parametrize("witnesses", [SENDERS, RECEIVERS], ids=["senders", "receivers"])
def test_restarted_nodes_reveal_old_disks(operator_cluster, tmp_path, witnesses):
    cluster = operator_cluster
    lose_first_frames(cluster, tmp_path)
    for name in NODES:
        cluster.kill_node(name)
    for name in witnesses + SCHEDULERS:
        cluster.start_node(name)
    wait_for_blocked_recovery(cluster, "log_incomplete")
    # An election between the kills would leave SCHEDULERS[0] with an older log than the others.
    for name in SCHEDULERS:
        cluster.nodes[name].send_signal(signal.SIGSTOP)
    kill_schedulers(cluster)
    for name in set(NODES) - set(witnesses):
        cluster.start_node(name)
    force_recovery(cluster)
    expect_restored_frames(cluster)


def test_nodes_that_missed_the_survey_restore_a_lost_run(operator_cluster, tmp_path):
    cluster = operator_cluster
    lose_first_frames(cluster, tmp_path, is_run_start_lost=True)
    for name in NODES:
        cluster.kill_node(name)
    start_schedulers(cluster)
    assert cluster.wait_for_voters()["run"]["run_id"] == 0
    for name in NODES:
        cluster.start_node(name)
    expect_restored_frames(cluster)


def test_frames_that_no_node_knows_are_not_recorded_as_dropped(operator_cluster, tmp_path):
    cluster = operator_cluster
    lose_first_frames(cluster, tmp_path)
    for name in NODES:
        cluster.kill_node(name, wipes_disk=True)
        cluster.start_node(name)
    force_recovery(cluster)
    cluster.wait_for_voters()
    cluster.run_json("run", "stop", "--last-frame-id", 59, "--readout-ended", "--wait")
    report = cluster.wait_for_output(["run", "report"], lambda report: report["is_final"])
    assert (report["total"], report["unknown"], report["dropped"]) == (60, 60, 0)
    assert cluster.run_json("frames", "--id", 30)["outcome"] == "unknown"


def test_status_waits_for_a_survey_with_absent_receivers(operator_cluster):
    cluster = operator_cluster
    kill_schedulers(cluster)
    cluster.remove_restart_records()
    for name in NODES:
        cluster.kill_node(name)
    start_schedulers(cluster)
    status = cluster.wait_for_status(
        lambda status: status["recovery_obstacle"] != "none" or status["has_majority"]
    )
    assert status["has_majority"]


def test_recovery_in_a_run_waits_for_its_senders(operator_cluster):
    cluster = operator_cluster
    cluster.start_run(6000)
    kill_schedulers(cluster)
    cluster.remove_restart_records()
    for name in SENDERS:
        cluster.kill_node(name)
    start_schedulers(cluster)
    wait_for_blocked_recovery(cluster, "senders_absent")
    for name in SENDERS:
        cluster.start_node(name)
    assert cluster.wait_for_voters()["run"]["state"] == "running"
