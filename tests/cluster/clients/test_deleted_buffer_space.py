"""The restoration of a deleted pieces.buffer that fills over half of its file system."""

import faulthandler
import os
import shutil
import subprocess
import time

import pytest
from cluster_harness import wait_until
from frame_clients import open_producer, start_run, wait_for_outcomes
from isolated_host import SigbusError, run_on_isolated_host
from known_issues import KnownIssueError
from local_cluster import RECEIVERS, SENDERS, LocalCluster

import tfb

FRAME_COUNT = 4


@run_on_isolated_host
def deliver_pieces_of_a_deleted_buffer(directory, piece_bytes, is_open, is_full):
    cluster = LocalCluster(directory)
    cluster.replace_in_cluster_file("buffer_bytes = 2_000_000", "buffer_bytes = 40_000_000")
    cluster.replace_in_cluster_file("slot_bytes = 4096", "slot_bytes = 10_000_000")
    cluster.replace_in_cluster_file("slot_count = 64", "slot_count = 2")
    data_directory = cluster.get_data_directory(SENDERS[0])
    data_directory.mkdir(parents=True)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=70m", "tmpfs", data_directory], check=True)
    cluster.start_cluster()
    producers = start_run(cluster)
    for frame_id in range(FRAME_COUNT):
        for producer, size_bytes in zip(producers, (piece_bytes, 1), strict=True):
            loan = producer.loan_buffer(size_bytes)
            loan.payload[:] = frame_id + 1
            assert producer.publish_loan(1, frame_id, loan)
        assert wait_for_outcomes(producers[0], 1) == {frame_id: "saved"}
    del loan
    if not is_open:
        producers[0].close()
    if is_full:
        with (data_directory / "filler").open("wb") as filler:
            os.posix_fallocate(filler.fileno(), 0, shutil.disk_usage(data_directory).free)

    buffer = data_directory / "pieces.buffer"
    buffer.unlink()
    if is_open:
        time.sleep(4)  # Longer than the sender waits for a readout.
    for producer in producers:
        producer.close()
    wait_until(lambda: buffer.exists() or cluster.nodes[SENDERS[0]].poll() is not None)
    with open_producer(cluster, SENDERS[0]) as producer:
        assert len(producer.get_held_pieces()) == FRAME_COUNT
    wait_until(lambda: buffer.stat().st_blocks * 512 >= buffer.stat().st_size)

    for name in RECEIVERS:
        cluster.kill_node(name, wipes_disk=True)
    for name in RECEIVERS:
        cluster.start_node(name)
    consumers = [tfb.FrameConsumer(cluster.get_data_directory(name)) for name in RECEIVERS]
    for _ in range(FRAME_COUNT):
        with wait_until(
            lambda: next(filter(None, (consumer.acquire_frame(0) for consumer in consumers)), None)
        ) as frame:
            assert bytes(frame.pieces[0]) == bytes([frame.frame_id + 1]) * piece_bytes


@run_on_isolated_host
def stop_sender_beside_a_polling_readout(directory, spare_bytes, writes_region=False):
    cluster = LocalCluster(directory)
    cluster.replace_in_cluster_file("slot_bytes = 4096", "slot_bytes = 2_000_000")
    cluster.replace_in_cluster_file("slot_count = 64", "slot_count = 2")
    data_directory = cluster.get_data_directory(SENDERS[0])
    data_directory.mkdir(parents=True)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=70m", "tmpfs", data_directory], check=True)
    cluster.start_cluster()
    producers = start_run(cluster)
    for producer in producers:
        assert producer.publish_loan(1, 0, producer.loan_buffer(900_000))
    assert wait_for_outcomes(producers[1], 1) == {0: "saved"}
    with (data_directory / "filler").open("wb") as filler:
        os.posix_fallocate(filler.fileno(), 0, shutil.disk_usage(data_directory).free - spare_bytes)

    (data_directory / "pieces.buffer").unlink()
    cluster.stop_node(SENDERS[0])
    cluster.start_node(SENDERS[0])
    wait_until(lambda: shutil.disk_usage(data_directory).free <= spare_bytes)

    faulthandler.disable()  # It would write the expected failure past the capture of stderr.
    assert not producers[0].poll_events()
    assert producers[0].get_run().is_active
    if writes_region:
        producers[0].get_region()[:] = 1
    with pytest.raises(tfb.TfbError, match="open it again"):
        producers[0].skip_frame(1, 1)
    producers[0].close()
    with open_producer(cluster, SENDERS[0]) as producer:
        assert len(producer.get_held_pieces()) == 1


def test_polling_readout_learns_that_a_stop_has_moved_its_deleted_buffer(tmp_path):
    stop_sender_beside_a_polling_readout(directory=tmp_path, spare_bytes=160 * 1024)


def test_polling_readout_survives_the_move_of_its_buffer_on_a_full_file_system(tmp_path):
    stop_sender_beside_a_polling_readout(directory=tmp_path, spare_bytes=0)


@pytest.mark.xfail(strict=True, raises=SigbusError, reason="the write gets SIGBUS")
def test_writing_readout_survives_the_move_of_its_buffer_on_a_full_file_system(tmp_path):
    stop_sender_beside_a_polling_readout(directory=tmp_path, spare_bytes=0, writes_region=True)


@run_on_isolated_host
def resize_buffer_beside_an_idle_readout(directory):
    """Creates the file `has_exited` if the sender exits instead of registering again."""
    cluster = LocalCluster(directory)
    data_directory = cluster.get_data_directory(SENDERS[0])
    data_directory.mkdir(parents=True)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=70m", "tmpfs", data_directory], check=True)
    cluster.start_cluster()
    producer = open_producer(cluster, SENDERS[0])
    registration_count = len(cluster.select_records("sender_registered"))
    with (data_directory / "filler").open("wb") as filler:
        os.posix_fallocate(filler.fileno(), 0, shutil.disk_usage(data_directory).free - 2_000_000)
    cluster.stop_node(SENDERS[0])
    cluster.replace_in_cluster_file("buffer_bytes = 2_000_000", "buffer_bytes = 3_000_000")
    cluster.start_node(SENDERS[0])
    sender = cluster.nodes[SENDERS[0]]

    def has_exited_or_registered():
        assert not producer.poll_events()
        assert not producer.get_run().is_active
        is_registered = len(cluster.select_records("sender_registered")) > registration_count
        return is_registered or sender.poll() is not None

    wait_until(has_exited_or_registered)
    if sender.poll() is not None:
        (directory / "has_exited").touch()
        producer.close()
        cluster.start_node(SENDERS[0])
        wait_until(lambda: len(cluster.select_records("sender_registered")) > registration_count)


@pytest.mark.xfail(strict=True, raises=KnownIssueError, reason="it keeps the old buffer's space")
def test_idle_polling_readout_lets_its_sender_resize_the_buffer(tmp_path):
    resize_buffer_beside_an_idle_readout(directory=tmp_path)
    if (tmp_path / "has_exited").exists():
        raise KnownIssueError("the sender starts only after the readout has closed its buffer")


# The larger pieces do not fit beside the deleted buffer either.
@pytest.mark.parametrize("piece_bytes", [300, 9_000_000])
def test_deleted_buffer_is_restored_if_only_one_buffer_fits(tmp_path, piece_bytes):
    deliver_pieces_of_a_deleted_buffer(
        directory=tmp_path, piece_bytes=piece_bytes, is_open=False, is_full=False
    )


@pytest.mark.parametrize("is_open", [False, True], ids=["closed", "idle_readout"])
def test_deleted_buffer_with_a_full_ring_is_restored_on_a_full_file_system(tmp_path, is_open):
    deliver_pieces_of_a_deleted_buffer(
        directory=tmp_path, piece_bytes=9_990_000, is_open=is_open, is_full=True
    )
