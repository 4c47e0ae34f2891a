"""Readouts and workers whose node restarts with another buffer, on a real cluster."""

import contextlib
import gc
import os
import select
import shutil
import subprocess
import sys
import time
from pathlib import Path

import pytest
from cluster_harness import PROGRAM_DIRECTORY, PROJECT_DIRECTORY, RECORDING_SAMPLE, wait_until
from frame_clients import (
    consume_until_final,
    open_producer,
    publish_frames,
    start_run,
    wait_for_outcomes,
)
from local_cluster import RECEIVERS, SENDERS

import tfb


@pytest.mark.parametrize("is_resized", [False, True], ids=["deleted", "resized"])
def test_polling_readout_sees_the_run_that_follows_a_replacement(operator_cluster, is_resized):
    producer = open_producer(operator_cluster, SENDERS[0])
    if is_resized:
        operator_cluster.replace_in_cluster_file(
            "buffer_bytes = 2_000_000", "buffer_bytes = 3_000_000"
        )
        operator_cluster.restart_nodes(SENDERS[:1])
    else:
        buffer = operator_cluster.get_data_directory(SENDERS[0]) / "pieces.buffer"
        buffer.unlink()
        wait_until(buffer.exists)
    operator_cluster.run_json("run", "start", "--wait")

    wait_until(lambda: not producer.poll_events() and producer.get_run().is_active)
    with pytest.raises(tfb.TfbError, match="deleted or replaced"):
        producer.skip_frame(1, 0)


def test_event_loops_learn_of_directories_that_were_deleted_with_their_nodes(operator_cluster):
    producer = open_producer(operator_cluster, SENDERS[0])
    consumer = tfb.FrameConsumer(operator_cluster.get_data_directory(RECEIVERS[0]))
    for name in (SENDERS[0], RECEIVERS[0]):
        operator_cluster.kill_node(name)
    wait_until(producer.prepare_to_wait)
    assert consumer.acquire_frame(0) is None
    operator_cluster.restart_nodes([SENDERS[0], RECEIVERS[0]], wipes_disk=True)

    for client in (producer, consumer):
        assert select.select([client.get_event_descriptor()], [], [], 20)[0]
    with pytest.raises(tfb.TfbError, match="deleted or replaced"):
        producer.skip_frame(1, 0)
    with pytest.raises(tfb.TfbError, match="deleted or replaced"):
        consumer.acquire_frame(0)


@pytest.mark.parametrize("keeps_consumer", [False, True])
def test_failed_worker_keeps_no_deleted_buffer(operator_cluster, keeps_consumer):
    directory = operator_cluster.get_data_directory(RECEIVERS[0])
    consumer = tfb.FrameConsumer(directory)
    frames = iter(consumer)
    if not keeps_consumer:
        del consumer
    operator_cluster.kill_node(RECEIVERS[0])
    shutil.rmtree(directory)

    with pytest.raises(tfb.TfbError, match="deleted or replaced"):
        next(frames)
    gc.collect()
    assert str(directory / "frames.buffer") not in Path("/proc/self/maps").read_text()
    open_paths = [str(link.resolve()) for link in Path("/proc/self/fd").iterdir()]
    assert f"{directory}/frames.buffer (deleted)" not in open_paths
    if keeps_consumer:
        with pytest.raises(tfb.TfbError, match="deleted or replaced"):
            consumer.acquire_frame(0)


def test_array_of_a_released_frame_stays_readable_after_a_resize(operator_cluster):
    publish_frames(start_run(operator_cluster), range(4))
    consumer = tfb.FrameConsumer(operator_cluster.get_data_directory(RECEIVERS[0]))
    with consumer.acquire_frame(60) as frame:
        piece = frame.pieces[0]
    consume_until_final(operator_cluster)
    text = operator_cluster.cluster_file.read_text()
    operator_cluster.cluster_file.write_text(text.replace("slot_count = 64", "slot_count = 4"))
    operator_cluster.restart_nodes(RECEIVERS[:1])

    wait_until(lambda: consumer.acquire_frame(0) is None and not piece.any())


def test_sender_that_moves_to_another_machine_keeps_its_pieces(operator_cluster, tmp_path):
    publish_frames(start_run(operator_cluster), range(4))
    operator_cluster.stop_node(SENDERS[0])
    directory = operator_cluster.get_data_directory(SENDERS[0])
    subprocess.run(["cp", "-a", directory.rename(tmp_path / "old"), directory], check=True)
    (tmp_path / "boot_id").write_text("another machine\n")
    script = 'mount --bind boot_id /proc/sys/kernel/random/boot_id && exec "$@"'
    options = ("--config", operator_cluster.cluster_file, "--name", SENDERS[0])
    operator_cluster.start_program(
        "unshare",
        "--mount",
        "sh",
        "-c",
        script,
        "sh",
        PROGRAM_DIRECTORY / "tfb",
        "sender",
        *options,
    )
    operator_cluster.restart_nodes(RECEIVERS, wipes_disk=True)

    assert consume_until_final(operator_cluster) == [0, 1, 2, 3]


def test_frames_released_before_a_resize_are_not_delivered_again(operator_cluster):
    publish_frames(start_run(operator_cluster), range(4))
    consumers = [tfb.FrameConsumer(operator_cluster.get_data_directory(name)) for name in RECEIVERS]
    frames = []

    def has_acquired_all_frames():
        frames.extend(filter(None, [consumer.acquire_frame(0) for consumer in consumers]))
        return len(frames) == 4

    wait_until(has_acquired_all_frames)
    for name in RECEIVERS:
        operator_cluster.kill_node(name)
    for frame in frames:
        frame.release_frame()
    text = operator_cluster.cluster_file.read_text()
    operator_cluster.cluster_file.write_text(text.replace("slot_bytes = 4096", "slot_bytes = 8192"))
    for name in RECEIVERS:
        operator_cluster.start_node(name)

    assert consume_until_final(operator_cluster) == []
    assert operator_cluster.run_json("run", "report")["reconstructed"] == 4


@pytest.mark.parametrize(
    "command",
    [
        [PROGRAM_DIRECTORY / "example-readout"],
        [sys.executable, PROJECT_DIRECTORY / "examples" / "readout.py"],
    ],
    ids=["cpp", "python"],
)
def test_restarted_example_readout_counts_only_its_own_pieces(operator_cluster, command):
    operator_cluster.run_json("run", "start", "--exclude-senders", SENDERS[1], "--wait")
    command = [*command, operator_cluster.get_data_directory(SENDERS[0]), "20"]
    options = {"env": {"PYTHONPATH": str(PROJECT_DIRECTORY / "python")}, "text": True}
    outputs = [
        subprocess.run(command, stdout=subprocess.PIPE, timeout=30, check=False, **options).stdout
        for _ in range(2)
    ]
    assert outputs == ["saved 20 of 20 frames\n", "saved 0 of 20 frames\n"]


def test_receiver_refuses_the_directory_of_a_replay(operator_cluster):
    directory = operator_cluster.get_data_directory(RECEIVERS[0])
    operator_cluster.kill_node(RECEIVERS[0])
    shutil.rmtree(directory)
    operator_cluster.run_command(
        "replay", RECORDING_SAMPLE, "--data-directory", directory, "--timeout", 0
    )
    result = operator_cluster.run_command("receiver", "--name", RECEIVERS[0])
    assert (result.returncode, "is from `tfb replay`" in result.stderr) == (1, True)


def test_replay_without_a_run_times_out_with_status_3(operator_cluster):
    options = ("--senders", "sender-*", "--timeout", 1)
    report = operator_cluster.run_json("replay", RECORDING_SAMPLE, *options, exit_status=3)
    assert "no active run" in report["error"]


def test_pieces_of_a_readout_with_another_clock_are_not_aged_by_an_earlier_outage(operator_cluster):
    operator_cluster.run_json("run", "start", "--exclude-senders", SENDERS[1], "--wait")
    operator_cluster.stop_node(SENDERS[0])
    time.sleep(3)  # Longer than the frame deadline.
    script = """
import sys, tfb
producer = tfb.PieceProducer(sys.argv[1])
for frame_id in range(4):
    producer.publish_piece(1, frame_id, [])
"""
    directory = operator_cluster.get_data_directory(SENDERS[0])
    container = ["unshare", "--time", "--monotonic=-10", "--fork"]
    environment = os.environ | {"PYTHONPATH": str(PROJECT_DIRECTORY / "python")}
    subprocess.run(
        [*container, sys.executable, "-c", script, directory], env=environment, check=True
    )
    operator_cluster.start_node(SENDERS[0])

    outcomes = wait_for_outcomes(open_producer(operator_cluster, SENDERS[0]), 4)
    assert outcomes == dict.fromkeys(range(4), "saved")


def test_deletion_without_a_sender_drops_the_frames_and_tells_the_producer(operator_cluster):
    cluster = operator_cluster
    producer, other_producer = start_run(cluster)
    publish_frames([producer, other_producer], [0])
    cluster.kill_node(SENDERS[0])
    assert producer.publish_piece(1, 1, [])
    (cluster.get_data_directory(SENDERS[0]) / "pieces.buffer").unlink()
    piece_count = 2
    with contextlib.suppress(tfb.TfbError):  # The producer checks the file only every 0.1 s.
        piece_count += producer.publish_piece(1, 2, [])
    cluster.start_node(SENDERS[0])
    wait_until(open_producer(cluster, SENDERS[0]).is_sender_running)

    publish_frames([other_producer], [1, 2], expected_outcome="missing_piece")
    with pytest.raises(tfb.TfbError, match=f"Its {piece_count} unreleased pieces are lost"):
        producer.publish_piece(1, 3, [])
