"""The backups of one saved frame, while their directories fail or are shared."""

import os
import shutil
import signal

import pytest
from cluster_harness import wait_until
from test_backups import RECEIVERS, TIMEOUT_S, BackupCluster


@pytest.fixture
def cluster(run_with_saved_frame):
    """The owner is destroyed, and the senders have released the frame."""
    cluster = run_with_saved_frame(BackupCluster)
    cluster.destroy_node(cluster.owner)
    cluster.holders = cluster.wait_for_backups()
    return cluster


@pytest.mark.parametrize("outage", ["not_mounted", "read_error"])
def test_holders_that_start_during_a_storage_outage_keep_their_backups(cluster, outage):
    directories = list(map(cluster.get_backup_directory, cluster.holders))
    for holder in cluster.holders:
        cluster.kill_node(holder)
    for holder, directory in zip(cluster.holders, directories, strict=True):
        directory.rename(directory.with_name("away"))
        if outage == "read_error":
            directory.symlink_to(directory)
        cluster.start_node(holder)
    wait_until(lambda: cluster.get_wait()["backups"] == [])
    cluster.start_node(cluster.owner)
    wait_until(lambda: cluster.get_wait()["waits_for"] == "holders")
    for directory in directories:
        directory.unlink(missing_ok=True)
        directory.with_name("away").rename(directory)
    assert cluster.reconstruct_frame()


def test_backup_on_a_blocked_disk_is_replaced_and_its_holder_exits_on_a_signal(cluster):
    holder = cluster.holders[0]
    (path,) = cluster.list_files(holder)
    os.mkfifo(path.with_name("pipe"))  # Opening it blocks, because it has no writer.
    path.with_name("pipe").rename(path)
    cluster.wait_for_backups([holder])
    cluster.nodes[holder].terminate()
    assert cluster.nodes[holder].wait(TIMEOUT_S) == 0


def test_superseded_holders_exit_only_after_their_backups_are_copied(cluster, monkeypatch):
    for name in set(RECEIVERS) - {cluster.owner, *cluster.holders}:
        cluster.kill_node(name)
    superseded = [cluster.nodes[holder] for holder in cluster.holders]
    other_file = cluster.directory / "other.toml"
    other_file.write_text(cluster.cluster_file.read_text().replace("buffers/", "buffers/other-"))
    monkeypatch.setenv("XDG_STATE_HOME", str(cluster.directory / "other"))
    for process in superseded:
        process.send_signal(signal.SIGSTOP)
    for holder in cluster.holders:
        cluster.start_node(holder, other_file)
    wait_until(lambda: cluster.get_wait()["backups"] == [])
    for process in superseded:
        process.send_signal(signal.SIGCONT)
    assert [process.wait(TIMEOUT_S) for process in superseded] == [4, 4]
    shutil.rmtree(cluster.directory / "state")
    cluster.start_node(cluster.owner)
    assert cluster.reconstruct_frame()


def test_second_cluster_with_the_same_names_leaves_the_backups_alone(cluster):
    for name in cluster.nodes:
        cluster.kill_node(name)
    files = set(cluster.list_files())
    directory = cluster.directory / "second"
    directory.mkdir()
    (cluster.directory / "buffers/second").mkdir()
    (directory / "buffers").symlink_to(cluster.directory / "buffers/second")
    second = BackupCluster(directory)
    second.children = cluster.children
    second.save_frame()
    second.kill_node(second.owner)
    second.wait_for_backups()
    assert files < set(cluster.list_files())
