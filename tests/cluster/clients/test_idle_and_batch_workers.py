"""Workers that keep a resized receiver's buffer mapped, and a batch worker in a replay."""

import json
import multiprocessing
import os
import signal
import subprocess
import sys

import pytest
from cluster_harness import PROJECT_DIRECTORY, RECORDING_SAMPLE, wait_until
from isolated_host import run_on_isolated_host
from local_cluster import PROGRAM, RECEIVERS, LocalCluster

import tfb


@run_on_isolated_host
def resize_beside_client(directory, is_forked):
    cluster = LocalCluster(directory)
    cluster.replace_in_cluster_file("slot_bytes = 4096", "slot_bytes = 262144")  # 16 MiB.
    cluster.initialize_cluster()
    data_directory = cluster.get_data_directory(RECEIVERS[0])
    data_directory.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=28m", "tmpfs", data_directory], check=True)
    cluster.start_node(RECEIVERS[0])
    consumer = tfb.FrameConsumer(data_directory)
    if is_forked:
        multiprocessing.get_context("fork").Process(target=signal.pause, daemon=True).start()
        consumer.close()
    cluster.kill_node(RECEIVERS[0])
    buffer = data_directory / "frames.buffer"
    old_bytes = buffer.stat().st_size
    cluster.replace_in_cluster_file("slot_count = 64", "slot_count = 60")
    command = [PROGRAM, "receiver", "--config", cluster.cluster_file, "--name", RECEIVERS[0]]
    receiver = subprocess.Popen(command, cwd=directory)

    def is_resized():
        try:
            return buffer.stat().st_size != old_bytes
        except FileNotFoundError:
            return False

    wait_until(lambda: receiver.poll() is not None or is_resized())
    assert receiver.poll() is None
    if not is_forked:
        consumer.prefault_region()
        assert consumer.acquire_frame(0) is None
        assert consumer.get_region().size == 60 * 262144


@pytest.mark.parametrize("is_forked", [False, True], ids=["idle_consumer", "forked_child"])
def test_resize_succeeds_beside_a_client_if_only_one_buffer_fits(tmp_path, is_forked):
    resize_beside_client(directory=tmp_path, is_forked=is_forked)


def test_replay_does_not_fail_a_healthy_frame_with_its_batch(tmp_path):
    script = """
import os, sys, tfb
consumer = tfb.FrameConsumer(sys.argv[1])
while True:
    batch = list(filter(None, [consumer.acquire_frame(), consumer.acquire_frame(10)]))
    if any(frame.frame_id == 101 for frame in batch):
        os._exit(1)
    for frame in batch:
        frame.release_frame()
"""
    directory = tmp_path / "buffer"
    command = [PROGRAM, "replay", RECORDING_SAMPLE, "--data-directory", directory, "--json"]
    environment = os.environ | {"PYTHONPATH": str(PROJECT_DIRECTORY / "python")}
    with subprocess.Popen([*command, "--frame-count", "2"], stdout=subprocess.PIPE) as replay:
        while replay.poll() is None:
            worker = subprocess.Popen([sys.executable, "-c", script, directory], env=environment)
            wait_until(lambda worker=worker: (worker.poll(), replay.poll()) != (None, None), 120)
            worker.kill()
            worker.wait()
        report = json.load(replay.stdout)
    counts = (report["released_frame_count"], report["failed_frame_count"])
    assert counts == (1, 1)
