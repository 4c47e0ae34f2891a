"""A sender's stop while it writes a deleted pieces.buffer again."""

import signal
import subprocess
import time

from cluster_harness import wait_until
from frame_clients import open_producer, start_run, wait_for_outcomes
from isolated_host import run_on_isolated_host
from local_cluster import SENDERS, TIMEOUT_S, LocalCluster

EXIT_TIMEOUT_S = 5


@run_on_isolated_host
def pause_sender_in_a_restoration(directory):
    cluster = LocalCluster(directory)
    data_directory = cluster.get_data_directory(SENDERS[0])
    data_directory.mkdir(parents=True)
    # Without space for a second buffer, the restoration waits 3 s for the readout.
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=70m", "tmpfs", data_directory], check=True)
    cluster.replace_in_cluster_file("buffer_bytes = 2_000_000", "buffer_bytes = 40_000_000")
    cluster.start_cluster()
    cluster.stop_node(SENDERS[0])
    log_file = cluster.directory / "sender.log"
    with log_file.open("w") as log:
        cluster.start_node(SENDERS[0], stderr=log)
    producers = start_run(cluster)
    for producer in producers:
        assert producer.publish_loan(1, 0, producer.loan_buffer(100))
    assert wait_for_outcomes(producers[1], 1) == {0: "saved"}

    sender = cluster.nodes[SENDERS[0]]
    (data_directory / "pieces.buffer").unlink()
    sender.terminate()
    wait_until(lambda: "files_deleted" in log_file.read_text())
    sender.send_signal(signal.SIGSTOP)
    time.sleep(EXIT_TIMEOUT_S)
    sender.send_signal(signal.SIGCONT)
    sender.wait(TIMEOUT_S)

    producers[0].close()
    cluster.start_node(SENDERS[0])
    with open_producer(cluster, SENDERS[0]) as producer:
        assert len(producer.get_held_pieces()) == 1


def test_stop_completes_a_restoration_that_outlasts_the_exit_timeout(tmp_path):
    pause_sender_in_a_restoration(directory=tmp_path)
