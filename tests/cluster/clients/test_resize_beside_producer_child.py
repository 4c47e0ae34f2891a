"""The forked child of a closed producer does not keep the space of a resized pieces.buffer."""

import contextlib
import multiprocessing
import signal
import subprocess

import pytest
from cluster_harness import wait_until
from isolated_host import run_on_isolated_host
from local_cluster import PROGRAM, SENDERS, LocalCluster

import tfb


@run_on_isolated_host
def resize_after_closing_producer(directory, is_forked):
    """The resized sender starts or exits. Its output is in resized-sender.log."""
    cluster = LocalCluster(directory)
    cluster.replace_in_cluster_file("buffer_bytes = 2_000_000", "buffer_bytes = 40_000_000")
    cluster.initialize_cluster()
    data_directory = cluster.get_data_directory(SENDERS[0])
    data_directory.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=70m", "tmpfs", data_directory], check=True)
    cluster.start_node(SENDERS[0])
    with tfb.PieceProducer(data_directory):
        if is_forked:
            multiprocessing.get_context("fork").Process(target=signal.pause, daemon=True).start()
    cluster.kill_node(SENDERS[0])
    buffer = data_directory / "pieces.buffer"
    old_bytes = buffer.stat().st_size
    cluster.replace_in_cluster_file("buffer_bytes = 40_000_000", "buffer_bytes = 38_000_000")
    command = [PROGRAM, "sender", "--config", cluster.cluster_file, "--name", SENDERS[0]]
    with (directory / "resized-sender.log").open("w") as log:
        sender = subprocess.Popen(command, cwd=directory, stdout=log, stderr=log)

    def is_resized():
        with contextlib.suppress(FileNotFoundError):
            return buffer.stat().st_size != old_bytes
        return False

    wait_until(lambda: sender.poll() is not None or is_resized())
    (directory / "is_resized").write_text(str(is_resized()))


@pytest.mark.parametrize("is_forked", [False, True])
def test_sender_resize_succeeds_if_only_one_buffer_fits(tmp_path, is_forked):
    resize_after_closing_producer(directory=tmp_path, is_forked=is_forked)
    output = (tmp_path / "resized-sender.log").read_text()
    assert (tmp_path / "is_resized").read_text() == "True", output
