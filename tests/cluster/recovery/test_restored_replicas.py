"""Every replica is restored from an older copy, and recovers without a command."""

import shutil

import pytest
from cluster_harness import TIMEOUT_S, wait_until
from decision_loss import (
    NEW_RECEIVER,
    deliver_frame,
    restart_until_registered,
    save_frame,
    start_run_at_zero,
    start_without_new_receiver,
    wait_for_nodes,
)
from local_cluster import RECEIVERS, SENDERS
from replica_copies import reboot_replicas, restore_replicas

import tfb


@pytest.fixture
def cluster(unstarted_cluster):
    cluster = unstarted_cluster
    start_without_new_receiver(cluster)
    cluster.wait_for_voters()
    reboot_replicas(cluster, shutil.copytree)
    cluster.wait_for_voters()
    wait_for_nodes(cluster)
    start_run_at_zero(cluster)
    return cluster


def test_late_owner_keeps_its_frame_although_the_log_has_repeated_its_term(cluster):
    owner = save_frame(cluster)
    with tfb.FrameMonitor(cluster.get_data_directory(owner)) as monitor:
        assert monitor.sample_frame(TIMEOUT_S)
    for name in RECEIVERS[:-1]:
        cluster.kill_node(name)
    restore_replicas(cluster)
    restart_until_registered(cluster, SENDERS[0])
    for _ in range(30):  # More decisions than were lost.
        cluster.run_operator("drain", owner, "--force")
        cluster.run_operator("undrain", owner)
    cluster.start_node(owner)
    wait_until(lambda: cluster.select_records("condition_observed", condition="decisions_lost"))
    deliver_frame(cluster, owner)


def test_backup_is_delivered_although_no_journal_shows_the_lost_decisions(cluster):
    owner = save_frame(cluster)
    cluster.kill_node(owner, wipes_disk=True)
    wait_until(lambda: cluster.select_records("pieces_released"))
    holder = cluster.select_records("backup_saved")[0]["receiver"]
    for name in set(RECEIVERS) - {owner, NEW_RECEIVER}:
        cluster.kill_node(name)
        (cluster.get_data_directory(name) / "decisions.journal").unlink()
    restore_replicas(cluster)
    cluster.start_node(holder)
    wait_until(lambda: cluster.select_records("condition_observed", condition="decisions_lost"))
    deliver_frame(cluster, holder)


@pytest.mark.parametrize("lost_reboot_count", [1, 2])
def test_late_frame_enters_no_other_run_after_a_second_recovery(cluster, lost_reboot_count):
    def reboot_and_wait():
        reboot_replicas(cluster, lambda directory, copy: None)
        cluster.wait_for_voters()

    for _ in range(lost_reboot_count):
        reboot_and_wait()
    wait_for_nodes(cluster)
    owner = save_frame(cluster)
    with tfb.FrameMonitor(cluster.get_data_directory(owner)) as monitor:
        assert monitor.sample_frame(TIMEOUT_S)
    for name in RECEIVERS[:-1]:
        cluster.kill_node(name)
    restore_replicas(cluster)
    cluster.start_node(NEW_RECEIVER)
    cluster.run_operator(
        "run", "start", "--allow-unready-receivers", "--wait", "--first-frame-id", "0"
    )
    assert cluster.get_status()["run"]["run_id"] == 1
    reboot_and_wait()
    cluster.start_node(owner)
    pattern = f"**/{owner}/quarantine/run-1-frame-0.tfb"
    wait_until(
        lambda: list(cluster.directory.glob(pattern)) or cluster.select_records("frame_saved")
    )
    assert not cluster.select_records("frame_saved")
    with tfb.FrameConsumer(cluster.get_data_directory(owner)) as consumer:
        assert consumer.acquire_frame(0) is None
