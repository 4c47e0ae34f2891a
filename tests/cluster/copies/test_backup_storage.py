"""The backups of one saved frame, while their directories fail or are shared."""

import os
import shutil
import signal
from functools import partial

import pytest
from cluster_harness import TIMEOUT_S, wait_until
from frame_backups import (
    BACKUP_CLUSTER_FILE,
    RECEIVERS,
    destroy_node,
    get_backup_directory,
    get_waiting_frame,
    list_backup_files,
    reconstruct_frame,
    save_frame,
    wait_for_backups,
)
from local_cluster import LocalCluster


@pytest.fixture
def cluster(run_with_saved_frame):
    """The owner is destroyed, and the senders have released the frame."""
    cluster = run_with_saved_frame()
    destroy_node(cluster, cluster.owner)
    cluster.holders = wait_for_backups(cluster)
    return cluster


@pytest.mark.parametrize("outage", ["not_mounted", "read_error"])
def test_holders_that_start_during_a_storage_outage_keep_their_backups(cluster, outage):
    directories = list(map(partial(get_backup_directory, cluster), cluster.holders))
    for holder in cluster.holders:
        cluster.kill_node(holder)
    for holder, directory in zip(cluster.holders, directories, strict=True):
        directory.rename(directory.with_name("away"))
        if outage == "read_error":
            directory.symlink_to(directory)
        cluster.start_node(holder)
    wait_until(lambda: get_waiting_frame(cluster)["backups"] == [])
    cluster.start_node(cluster.owner)
    wait_until(lambda: get_waiting_frame(cluster)["waits_for"] == "holders")
    for directory in directories:
        directory.unlink(missing_ok=True)
        directory.with_name("away").rename(directory)
    assert reconstruct_frame(cluster)


def test_backup_on_a_blocked_disk_is_replaced_and_its_holder_exits_on_a_signal(cluster):
    holder = cluster.holders[0]
    (path,) = list_backup_files(cluster, holder)
    os.mkfifo(path.with_name("pipe"))  # Opening it blocks, because it has no writer.
    path.with_name("pipe").rename(path)
    wait_for_backups(cluster, [holder])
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
    wait_until(lambda: get_waiting_frame(cluster)["backups"] == [])
    for process in superseded:
        process.send_signal(signal.SIGCONT)
    assert [process.wait(TIMEOUT_S) for process in superseded] == [4, 4]
    shutil.rmtree(cluster.directory / "state")
    cluster.start_node(cluster.owner)
    assert reconstruct_frame(cluster)


def test_second_cluster_with_the_same_names_leaves_the_backups_alone(cluster):
    for name in cluster.nodes:
        cluster.kill_node(name)
    files = set(list_backup_files(cluster))
    directory = cluster.directory / "second"
    directory.mkdir()
    (cluster.directory / "buffers/second").mkdir()
    (directory / "buffers").symlink_to(cluster.directory / "buffers/second")
    second = LocalCluster(directory, BACKUP_CLUSTER_FILE)
    second.children = cluster.children
    save_frame(second)
    second.kill_node(second.owner)
    wait_for_backups(second)
    assert files < set(list_backup_files(cluster))
