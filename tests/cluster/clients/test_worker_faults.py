"""Hung and crashing reconstruction workers, and stray processes, on real nodes."""

import os
import shutil
import signal
from collections import defaultdict

import pytest
from cluster_harness import TIMEOUT_S, wait_until
from local_cluster import PROGRAM, RECEIVERS, SENDERS

import tfb

NAME_IN_USE = 4
SLOT_COUNT = 64
SLOT_STRIDE_BYTES = 65536


def acquire_first_frame(cluster, frame_count):
    """The test is the worker of receiver-0."""
    cluster.start_run(frame_count, consumer_indexes=[1, 2, 3])
    consumer = tfb.FrameConsumer(cluster.get_data_directory(RECEIVERS[0]))
    return consumer, consumer.acquire_frame(TIMEOUT_S)


def wait_for_reconstructions(cluster, count):
    return cluster.wait_for_status(lambda status: status["frames"]["reconstructed"] == count)


def release_frames_until(cluster, consumer, reconstructed_count):
    def release_offered_frames():
        while frame := consumer.acquire_frame(0):
            frame_ids.append(frame.frame_id)
            frame.release_frame()
        return cluster.get_status()["frames"]["reconstructed"] >= reconstructed_count

    frame_ids = []
    wait_until(release_offered_frames)
    return frame_ids


def list_active_findings(cluster):
    findings = cluster.run_json("diagnose")["findings"]
    return [(entry["cause"], entry["nodes"]) for entry in findings if entry["is_active"]]


def start_second_process(cluster, name):
    other_file = cluster.directory / f"other-{name}.toml"
    text = cluster.cluster_file.read_text().replace("data/", "other/")
    other_file.write_text(text.replace("[14-15]", "[24-25]") if name in SENDERS else text)
    role = name.partition("-")[0]
    return cluster.start_program(PROGRAM, role, "--config", other_file, "--name", name)


@pytest.mark.parametrize("is_retired", [False, True])
def test_queue_of_a_hung_worker_goes_elsewhere(operator_cluster, is_retired):
    cluster = operator_cluster
    consumer, frame = acquire_first_frame(cluster, 24)
    (worker,) = wait_for_reconstructions(cluster, 23)["hung_workers"]
    assert (worker["receiver"], worker["process_id"]) == (RECEIVERS[0], os.getpid())
    assert worker["frame_id"] == frame.frame_id
    assert ("worker_hung", [RECEIVERS[0]]) in list_active_findings(cluster)
    assert f"hung worker: receiver-0, process {os.getpid()}" in cluster.run_operator("status")
    cluster.wait_for_status(lambda status: status["receivers"]["ready"] == 3)
    if is_retired:
        cluster.run_json("retire", RECEIVERS[0])
        assert cluster.nodes[RECEIVERS[0]].wait(TIMEOUT_S) == NAME_IN_USE
    else:
        frame.release_frame()
        cluster.wait_for_status(lambda status: status["receivers"]["ready"] == 4)
        assert consumer.acquire_frame(0) is None
    assert cluster.finish_run(24)["reconstructed"] == 24


def test_corrupt_frames_in_the_queue_of_a_hung_worker_are_fetched_again(operator_cluster):
    cluster = operator_cluster
    _, frame = acquire_first_frame(cluster, 24)
    cluster.wait_for_status(lambda status: status["frames"]["saved"] == 24)
    with (cluster.get_data_directory(RECEIVERS[0]) / "frames.buffer").open("r+b") as buffer:
        for slot_index in (1, 2):
            buffer.seek((slot_index - SLOT_COUNT) * SLOT_STRIDE_BYTES, os.SEEK_END)
            buffer.write(b"corrupt")
    wait_for_reconstructions(cluster, 23)
    frame.release_frame()
    assert cluster.finish_run(24)["reconstructed"] == 24
    assert cluster.select_records("frame_assigned", number=0)


def test_receiver_whose_workers_always_crash_fails_no_frame(operator_cluster):
    cluster = operator_cluster
    cluster.start_run(16, consumer_indexes=[])
    consumers = {name: tfb.FrameConsumer(cluster.get_data_directory(name)) for name in RECEIVERS}
    crashes = defaultdict(list)

    def run_workers():
        for name, consumer in consumers.items():
            while frame := consumer.acquire_frame(0):
                if name == RECEIVERS[0]:
                    crashes[frame.frame_id].append(name)
                    frame.abandon_frame()
                else:
                    assert frame.is_possible_redelivery or frame.frame_id not in crashes
                    frame.release_frame()
        return cluster.get_status()["frames"]["reconstructed"] == 16

    wait_until(run_workers)
    cluster.wait_for_status(lambda status: status["receiver_nodes"][0]["is_draining"])
    wait_until(lambda: ("workers_failing", [RECEIVERS[0]]) in list_active_findings(cluster))
    cluster.run_json("undrain", RECEIVERS[0])
    cluster.wait_for_status(lambda status: status["receivers"]["ready"] == 4)


def test_stray_processes_exit_and_cost_no_frame(operator_cluster):
    cluster = operator_cluster
    cluster.start_run(400)
    strays = [start_second_process(cluster, name) for name in (SENDERS[0], RECEIVERS[0])]
    assert [stray.wait(TIMEOUT_S) for stray in strays] == [NAME_IN_USE] * 2
    assert cluster.finish_run(400)["reconstructed"] == 400
    assert len(cluster.select_records("sender_registered")) == len(SENDERS)
    assert len(cluster.select_records("receiver_registered")) == len(RECEIVERS)


def test_frame_of_a_superseded_receivers_worker_is_not_delivered_again(operator_cluster):
    cluster = operator_cluster
    _, held_frame = acquire_first_frame(cluster, 12)
    cluster.wait_for_status(lambda status: status["frames"]["saved"] == 12)
    first_receiver = cluster.nodes[RECEIVERS[0]]
    first_receiver.send_signal(signal.SIGSTOP)
    start_second_process(cluster, RECEIVERS[0])
    wait_until(
        lambda: cluster.select_records("frame_saved", frame_id=held_frame.frame_id, is_copy=True)
    )
    first_receiver.send_signal(signal.SIGCONT)
    held_frame.release_frame()
    assert first_receiver.wait(TIMEOUT_S) == NAME_IN_USE
    consumer = tfb.FrameConsumer(cluster.directory / "other" / RECEIVERS[0])
    assert held_frame.frame_id not in release_frames_until(cluster, consumer, 12)


def test_receiver_with_deleted_files_exits_after_its_workers_frames(operator_cluster):
    cluster = operator_cluster
    _, frame = acquire_first_frame(cluster, 4)
    shutil.rmtree(cluster.get_data_directory(RECEIVERS[0]))
    cluster.wait_for_status(lambda status: status["receivers"]["draining"] == 1)
    assert cluster.nodes[RECEIVERS[0]].poll() is None
    frame.release_frame()
    assert cluster.nodes[RECEIVERS[0]].wait(TIMEOUT_S) == 1
    assert cluster.select_records("frame_released", frame_id=frame.frame_id, result="reconstructed")
