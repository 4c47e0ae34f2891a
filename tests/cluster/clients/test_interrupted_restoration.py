"""Stops and errors while a sender writes a deleted pieces.buffer again."""

import signal
import subprocess
import time

import pytest
from cluster_harness import wait_until
from frame_clients import open_producer, start_run, wait_for_outcomes
from isolated_host import run_on_isolated_host
from local_cluster import SENDERS, TIMEOUT_S, LocalCluster

EXIT_TIMEOUT_S = 5
BUFFER_MB = 40
PAYLOAD = b"piece" * 20


def start_sender_with_a_piece(cluster, file_system_mb):
    """Returns the producer of the first sender, whose log is sender.log."""
    data_directory = cluster.get_data_directory(SENDERS[0])
    data_directory.mkdir(parents=True)
    options = ("-t", "tmpfs", "-o", f"size={file_system_mb}m")
    subprocess.run(["mount", *options, "tmpfs", data_directory], check=True)
    cluster.replace_in_cluster_file(
        "buffer_bytes = 2_000_000", f"buffer_bytes = {BUFFER_MB}_000_000"
    )
    cluster.start_cluster()
    cluster.stop_node(SENDERS[0])
    with (cluster.directory / "sender.log").open("w") as log:
        cluster.start_node(SENDERS[0], stderr=log)
    producers = start_run(cluster)
    for producer in producers:
        loan = producer.loan_buffer(len(PAYLOAD))
        loan.payload[:] = list(PAYLOAD)
        assert producer.publish_loan(1, 0, loan)
    assert wait_for_outcomes(producers[1], 1) == {0: "saved"}
    return producers[0]


def check_restored_piece(cluster):
    with open_producer(cluster, SENDERS[0]) as producer:
        assert len(producer.get_held_pieces()) == 1
    assert PAYLOAD in (cluster.get_data_directory(SENDERS[0]) / "pieces.buffer").read_bytes()


@run_on_isolated_host
def pause_sender_in_a_restoration(directory):
    cluster = LocalCluster(directory)
    # Without space for a second buffer, the restoration waits 3 s for the readout.
    producer = start_sender_with_a_piece(cluster, file_system_mb=2 * BUFFER_MB - 10)
    sender = cluster.nodes[SENDERS[0]]
    (cluster.get_data_directory(SENDERS[0]) / "pieces.buffer").unlink()
    sender.terminate()
    wait_until(lambda: "files_deleted" in (directory / "sender.log").read_text())
    sender.send_signal(signal.SIGSTOP)
    time.sleep(EXIT_TIMEOUT_S)
    sender.send_signal(signal.SIGCONT)
    sender.wait(TIMEOUT_S)

    producer.close()
    cluster.start_node(SENDERS[0])
    check_restored_piece(cluster)


@run_on_isolated_host
def fail_system_call_of_a_restoration(directory, file_system_mb, system_call):
    cluster = LocalCluster(directory)
    start_sender_with_a_piece(cluster, file_system_mb).close()
    sender = cluster.nodes[SENDERS[0]]
    buffer = cluster.get_data_directory(SENDERS[0]) / "pieces.buffer"
    tracer = cluster.start_program(
        *("strace", "-o", "/dev/null", "-p", sender.pid, "-P", f"{buffer}.new"),
        *("-e", f"inject={system_call}:error=ENOSPC:when=1"),
        stderr=subprocess.PIPE,
    )
    assert b"attached" in tracer.stderr.readline()
    buffer.unlink()
    wait_until(lambda: buffer.exists() or sender.poll() is not None)

    assert "restoration_failed" in (directory / "sender.log").read_text()
    check_restored_piece(cluster)


def test_stop_completes_a_restoration_that_outlasts_the_exit_timeout(tmp_path):
    pause_sender_in_a_restoration(directory=tmp_path)


@pytest.mark.parametrize("system_call", ["pwrite64", "fdatasync"])
@pytest.mark.parametrize(
    "file_system_mb", [2 * BUFFER_MB - 10, 3 * BUFFER_MB], ids=["move", "copy"]
)
def test_restoration_is_repeated_after_an_error(tmp_path, file_system_mb, system_call):
    fail_system_call_of_a_restoration(
        directory=tmp_path, file_system_mb=file_system_mb, system_call=system_call
    )
