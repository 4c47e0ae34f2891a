"""A cluster with one saved frame, and that frame's backups."""

import json
import shutil

from cluster_harness import TIMEOUT_S, wait_until

import tfb

PAYLOADS = [bytes(range(251)) * 2000, b"", b"detector data"]
RECEIVERS = [f"receiver-{index}" for index in range(5)]
BACKUP_CLUSTER_FILE = """
cluster_id = "backup-test"

[[scheduler_group]]
names = "scheduler-0"
addresses = "{prefix}.1"
data_directory = "data/{{name}}"

[[sender_group]]
names = "sender-[0-2]"
addresses = "{prefix}.[2-4]"
data_directory = "buffers/{{name}}"
buffer_bytes = 2_000_000

[[receiver_group]]
names = "receiver-[0-4]"
data_directory = "buffers/{{name}}"
slot_bytes = 600_000
slot_count = 2
capacity_hz = 1000
"""
ONE_HOST_CLUSTER_FILE = BACKUP_CLUSTER_FILE + 'hosts = "one-host"\n'


def destroy_node(cluster, name):
    cluster.kill_node(name)
    shutil.rmtree(cluster.directory / "buffers" / name)
    shutil.rmtree(get_backup_directory(cluster, name), ignore_errors=True)


def get_backup_directory(cluster, name):
    return cluster.directory / "state/tfb/backup-test" / name / "backups"


def list_backup_files(cluster, name="*"):
    return list(cluster.directory.glob(f"state/tfb/backup-test/{name}/backups/*"))


def save_frame(cluster):
    cluster.run_operator("bootstrap", "--name", "scheduler-0")
    for name in ("scheduler-0", "sender-0", "sender-1", "sender-2", *RECEIVERS):
        cluster.start_node(name)
    cluster.run_operator("run", "start", "--first-frame-id", "0", "--wait")
    for index, payload in enumerate(PAYLOADS):
        with tfb.PieceProducer(cluster.directory / f"buffers/sender-{index}") as producer:
            loan = producer.loan_buffer(len(payload))
            loan.payload[:] = memoryview(payload)
            producer.publish_loan(1, 0, loan)
    cluster.owner = wait_until(lambda: cluster.select_records("frame_saved"))[0]["receiver"]


def get_waiting_frame(cluster):
    (frame,) = json.loads(cluster.run_operator("frames", "--waiting", "--json", "--timeout", "30"))[
        "frames"
    ]
    return frame


def count_held_pieces(cluster):
    senders = json.loads(cluster.run_operator("status", "--nodes", "--json", "--timeout", "30"))[
        "sender_nodes"
    ]
    return sum(sender["held_piece_count"] for sender in senders if sender["is_up"])


def wait_for_backups(cluster, excluded_holders=()):
    """Returns the two holders, once the senders have released the frame."""

    def find_holders():
        holders = get_waiting_frame(cluster)["backups"]
        return len(holders) == 2 and not set(holders) & set(excluded_holders) and holders

    wait_until(lambda: count_held_pieces(cluster) == 0)
    return wait_until(find_holders)


def reconstruct_frame(cluster):
    """Returns whether the delivery was marked as a possible redelivery."""
    wait_until(lambda: get_waiting_frame(cluster)["waits_for"] == "worker")
    with (
        tfb.FrameConsumer(
            cluster.directory / "buffers" / get_waiting_frame(cluster)["owner"]
        ) as consumer,
        consumer.acquire_frame(TIMEOUT_S) as frame,
    ):
        assert [bytes(frame.pieces[index]) for index in range(3)] == PAYLOADS
        is_possible_redelivery = frame.is_possible_redelivery
    wait_until(lambda: cluster.select_records("frame_released", result="reconstructed"))
    wait_until(lambda: not list_backup_files(cluster))
    return is_possible_redelivery
