"""Forced recoveries that lose decisions, and the frames that they affect.

No worker runs. A test stops SURVIVOR where the lost decisions begin.
"""

import signal

from cluster_harness import TIMEOUT_S, wait_until
from frame_clients import wait_for_outcomes
from local_cluster import RECEIVERS, SCHEDULERS, SENDERS

import tfb

SURVIVOR = SCHEDULERS[0]
NEW_RECEIVER = RECEIVERS[-1]


def start_without_new_receiver(cluster):
    cluster.initialize_cluster()
    for name in SCHEDULERS + SENDERS + RECEIVERS[:-1]:
        cluster.start_node(name)
    wait_for_nodes(cluster)


def wait_for_nodes(cluster):
    receiver_count = sum(name in RECEIVERS for name in cluster.nodes)
    cluster.wait_for_status(
        lambda status: (
            status["receivers"]["ready"] == receiver_count
            and status["senders"]["up"] == len(cluster.senders)
        )
    )


def stop_survivor(cluster):
    cluster.wait_for_voters()
    # Without this replica, the command is committed only when SURVIVOR has the whole log.
    cluster.nodes[SCHEDULERS[1]].send_signal(signal.SIGSTOP)
    cluster.run_operator("undrain", RECEIVERS[0], "--timeout", "30")
    cluster.nodes[SCHEDULERS[1]].send_signal(signal.SIGCONT)
    cluster.kill_node(SURVIVOR)


def force_recovery(cluster):
    for name in SCHEDULERS[1:]:
        cluster.kill_node(name, wipes_disk=True)
    cluster.run_operator("replica", "recover", "--force", "--name", SURVIVOR)
    for name in SCHEDULERS:
        cluster.start_node(name)
    cluster.wait_for_voters()
    cluster.run_operator("undrain", RECEIVERS[0], "--timeout", "30")  # After the restoration.


def restart_until_registered(cluster, name, wipes_disk=False):
    role = name.partition("-")[0]
    count = len(cluster.select_records(f"{role}_registered"))
    cluster.kill_node(name, wipes_disk)
    cluster.start_node(name)
    wait_until(lambda: len(cluster.select_records(f"{role}_registered")) > count)


def start_run_at_zero(cluster):
    cluster.run_operator(
        "run", "start", "--first-frame-id", "0", "--allow-unready-receivers", "--wait"
    )


def save_frame(cluster, frame_id=0, run_id=1):
    """Returns the owner. Each piece is its sender's name."""
    for name in cluster.senders:
        with tfb.PieceProducer(cluster.get_data_directory(name)) as producer:
            loan = producer.loan_buffer(len(name))
            loan.payload[:] = list(name.encode())
            producer.publish_loan(run_id, frame_id, loan)
    return wait_for_owner(cluster, frame_id=frame_id)


def wait_for_owner(cluster, **fields):
    return wait_until(lambda: cluster.select_records("frame_saved", **fields))[0]["receiver"]


def deliver_frame(cluster, owner):
    with (
        tfb.FrameConsumer(cluster.get_data_directory(owner)) as consumer,
        consumer.acquire_frame(TIMEOUT_S) as frame,
    ):
        assert [bytes(piece).decode() for piece in frame.pieces.values()] == cluster.senders


def wait_for_result(cluster):
    return wait_until(lambda: cluster.select_records("frame_released"))[0]["result"]


def save_journaled_frame(cluster, frame_id=0):
    """Returns the owner once its journal and every sender's have the save."""
    owner = save_frame(cluster, frame_id)
    for name in cluster.senders:
        with tfb.PieceProducer(cluster.get_data_directory(name)) as producer:
            assert wait_for_outcomes(producer, 1) == {frame_id: "saved"}
    with tfb.FrameMonitor(cluster.get_data_directory(owner)) as monitor:
        assert monitor.sample_frame(TIMEOUT_S)
    return owner


def read_next_frame(cluster):
    """Returns the payloads by piece id of the next frame that any receiver offers."""

    def try_acquire_frame():
        for name in sorted(set(RECEIVERS) & set(cluster.nodes)):
            with tfb.FrameConsumer(cluster.get_data_directory(name)) as consumer:
                if frame := consumer.acquire_frame(0.2):
                    with frame:
                        return {key: bytes(piece).decode() for key, piece in frame.pieces.items()}
        return None

    return wait_until(try_acquire_frame)
