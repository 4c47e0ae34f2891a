"""A farm whose receivers are all on one host."""

import subprocess

from cluster_harness import PROGRAM_DIRECTORY, wait_until
from frame_backups import ONE_HOST_CLUSTER_FILE, get_waiting_frame
from local_cluster import LocalCluster

import tfb


def test_config_check_warns(tmp_path):
    cluster_file = LocalCluster(tmp_path, ONE_HOST_CLUSTER_FILE).cluster_file
    command = [PROGRAM_DIRECTORY / "tfb", "config", "check", "--config", cluster_file]
    result = subprocess.run(command, capture_output=True, text=True, check=False)
    assert "all receivers are on one host" in result.stdout
    assert "declare ring_duration_s" in result.stdout


def test_senders_release_the_frame_of_a_dead_receiver_before_loans_fail(run_with_saved_frame):
    cluster = run_with_saved_frame(ONE_HOST_CLUSTER_FILE)
    cluster.kill_node(cluster.owner)
    wait_until(lambda: len(cluster.select_records("backup_saved")) >= 2)
    assert not get_waiting_frame(cluster)["are_pieces_released"]
    with tfb.PieceProducer(cluster.directory / "buffers/sender-0") as producer:
        loans = [producer.loan_buffer(550_000) for _ in range(2)]
        for frame_id, loan in enumerate(loans, 1):
            producer.publish_loan(1, frame_id, loan)
    wait_until(lambda: get_waiting_frame(cluster)["are_pieces_released"])
