"""A receiver has a backup of an earlier cluster with the same cluster_id, run id and frame id."""

import pytest
from cluster_harness import wait_until
from decision_loss import (
    NEW_RECEIVER,
    SURVIVOR,
    restart_until_registered,
    start_run_at_zero,
    start_without_new_receiver,
    wait_for_owner,
)
from local_cluster import RECEIVERS, SCHEDULERS, SENDERS

import tfb

OWNER, HOLDER, EARLIER_HOLDER = RECEIVERS[:-1]


@pytest.fixture
def cluster(unstarted_cluster):
    start_without_new_receiver(unstarted_cluster)
    return unstarted_cluster


def are_nodes_ready(status):
    return status["receivers"]["ready"] == 2 and status["senders"]["up"] == len(SENDERS)


def create_backups(cluster, payload, holders):
    """Saves frame 0 of run 1, and leaves the backups on `holders` as its only copies."""
    cluster.run_operator("drain", *holders, "--force")
    start_run_at_zero(cluster)
    for name in SENDERS:
        with tfb.PieceProducer(cluster.get_data_directory(name)) as producer:
            loan = producer.loan_buffer(len(payload))
            loan.payload[:] = list(payload)
            producer.publish_loan(1, 0, loan)
    assert wait_for_owner(cluster) == OWNER
    cluster.run_operator("undrain", *holders)
    cluster.kill_node(OWNER, wipes_disk=True)
    wait_until(lambda: cluster.select_records("pieces_released"))
    wait_until(lambda: len(cluster.select_records("backup_saved")) >= len(holders))


@pytest.mark.parametrize("keeps_journal", [False, True])
def test_backup_of_an_earlier_cluster_is_not_delivered_after_a_recovery(cluster, keeps_journal):
    create_backups(cluster, b"earlier", [HOLDER, EARLIER_HOLDER])
    for name in [*SCHEDULERS, *SENDERS, HOLDER, EARLIER_HOLDER]:
        cluster.kill_node(name, wipes_disk=name != EARLIER_HOLDER or not keeps_journal)
    cluster.remove_restart_records()
    cluster.run_operator("bootstrap", "--name", SURVIVOR)
    for name in [*SCHEDULERS, *SENDERS, OWNER, HOLDER]:
        cluster.start_node(name)
    cluster.wait_for_status(are_nodes_ready)
    create_backups(cluster, b"present", [HOLDER])
    for name in SENDERS * 2:  # This replaces the journal segment with the run's start.
        restart_until_registered(cluster, name)
    cluster.kill_node(HOLDER)
    for name in SCHEDULERS:
        cluster.kill_node(name, wipes_disk=True)
    cluster.run_operator("bootstrap", "--name", SURVIVOR)
    cluster.run_operator("replica", "recover", "--force", "--name", SURVIVOR)
    for name in [*SCHEDULERS, NEW_RECEIVER]:
        cluster.start_node(name)
    wait_until(lambda: cluster.select_records("frame_assigned", receiver=NEW_RECEIVER))
    cluster.start_node(EARLIER_HOLDER)
    cluster.wait_for_status(are_nodes_ready)

    with tfb.FrameConsumer(cluster.get_data_directory(NEW_RECEIVER)) as consumer:
        assert consumer.acquire_frame(5) is None
    cluster.start_node(HOLDER)
    consumers = [
        tfb.FrameConsumer(cluster.get_data_directory(name))
        for name in (NEW_RECEIVER, HOLDER, EARLIER_HOLDER)
    ]

    def acquire_frame():
        return next(filter(None, (consumer.acquire_frame(0) for consumer in consumers)), None)

    with wait_until(acquire_frame) as frame:
        assert bytes(frame.pieces[0]) == b"present"
