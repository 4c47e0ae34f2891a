"""Every replica is restored from an older copy, and recovers without a command."""

import shutil

import pytest
from cluster_harness import wait_until
from operator_cluster import RECEIVERS, SCHEDULERS, SENDERS
from test_lost_decisions import NEW_RECEIVER, TIMEOUT_S, LossCluster

import tfb


class RestoredCluster(LossCluster):
    def reboot_replicas(self, change_directory):
        for name in SCHEDULERS:
            self.kill_node(name)
            change_directory(self.get_data_directory(name), self.directory / f"{name}.copy")
        self.remove_restart_records()
        for name in SCHEDULERS:
            self.start_node(name)

    def wait_for_replicas(self):
        self.wait_for_status(lambda status: status["tolerated_failure_count"] == 1)

    def restore_replicas(self):
        def restore_directory(directory, copy):
            shutil.rmtree(directory)
            shutil.copytree(copy, directory)

        for name in SENDERS:
            self.kill_node(name, wipes_disk=True)
        self.reboot_replicas(restore_directory)
        for name in SENDERS:
            self.start_node(name)
        self.wait_for_replicas()


@pytest.fixture
def cluster(tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "state"))
    cluster = RestoredCluster(tmp_path)
    try:
        cluster.start_without_new_receiver()
        cluster.wait_for_replicas()
        cluster.reboot_replicas(shutil.copytree)
        cluster.wait_for_replicas()
        cluster.wait_for_nodes()
        cluster.start_run_at_zero()
        yield cluster
    finally:
        cluster.stop_cluster()


def test_late_owner_keeps_its_frame_although_the_log_has_repeated_its_term(cluster):
    owner = cluster.save_frame()
    with tfb.FrameMonitor(cluster.get_data_directory(owner)) as monitor:
        assert monitor.sample_frame(TIMEOUT_S)
    for name in RECEIVERS[:-1]:
        cluster.kill_node(name)
    cluster.restore_replicas()
    cluster.restart_node(SENDERS[0])
    for _ in range(30):  # More decisions than were lost.
        cluster.run_operator("drain", owner, "--force")
        cluster.run_operator("undrain", owner)
    cluster.start_node(owner)
    wait_until(lambda: cluster.select_records("condition_observed", condition="decisions_lost"))
    cluster.deliver_frame(owner)


def test_backup_is_delivered_although_no_journal_shows_the_lost_decisions(cluster):
    owner = cluster.save_frame()
    cluster.kill_node(owner, wipes_disk=True)
    wait_until(lambda: cluster.select_records("pieces_released"))
    holder = cluster.select_records("backup_saved")[0]["receiver"]
    for name in set(RECEIVERS) - {owner, NEW_RECEIVER}:
        cluster.kill_node(name)
        (cluster.get_data_directory(name) / "decisions.journal").unlink()
    cluster.restore_replicas()
    cluster.start_node(holder)
    wait_until(lambda: cluster.select_records("condition_observed", condition="decisions_lost"))
    cluster.deliver_frame(holder)


@pytest.mark.parametrize("lost_reboot_count", [1, 2])
def test_late_frame_enters_no_other_run_after_a_second_recovery(cluster, lost_reboot_count):
    def reboot_replicas():
        cluster.reboot_replicas(lambda directory, copy: None)
        cluster.wait_for_replicas()

    for _ in range(lost_reboot_count):
        reboot_replicas()
    cluster.wait_for_nodes()
    owner = cluster.save_frame()
    with tfb.FrameMonitor(cluster.get_data_directory(owner)) as monitor:
        assert monitor.sample_frame(TIMEOUT_S)
    for name in RECEIVERS[:-1]:
        cluster.kill_node(name)
    cluster.restore_replicas()
    cluster.start_node(NEW_RECEIVER)
    cluster.run_operator(
        "run", "start", "--allow-unready-receivers", "--wait", "--first-frame-id", "0"
    )
    assert cluster.get_status()["run"]["run_id"] == 1
    reboot_replicas()
    cluster.start_node(owner)
    pattern = f"**/{owner}/quarantine/run-1-frame-0.tfb"
    wait_until(
        lambda: list(cluster.directory.glob(pattern)) or cluster.select_records("frame_saved")
    )
    assert not cluster.select_records("frame_saved")
    with tfb.FrameConsumer(cluster.get_data_directory(owner)) as consumer:
        assert consumer.acquire_frame(0) is None
