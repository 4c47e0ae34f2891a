"""A farm in which only one receiver can hold a frame's backup."""

import shutil

import pytest
from cluster_harness import wait_until
from frame_backups import (
    RECEIVERS,
    count_held_pieces,
    destroy_node,
    get_backup_directory,
    reconstruct_frame,
)


@pytest.fixture
def cluster(run_with_saved_frame):
    """The holder has started without its directory, now `away`, and has written a new backup."""
    cluster = run_with_saved_frame()
    cluster.holder, *other_names = sorted(set(RECEIVERS) - {cluster.owner})
    for name in (*other_names, cluster.owner):
        cluster.kill_node(name)
    wait_until(lambda: count_held_pieces(cluster) == 0)
    cluster.kill_node(cluster.holder)
    directory = get_backup_directory(cluster, cluster.holder)
    directory.rename(directory.with_name("away"))
    cluster.start_node(cluster.owner)
    cluster.start_node(cluster.holder)
    wait_until(lambda: len(cluster.select_records("backup_saved")) == 2)
    destroy_node(cluster, cluster.owner)
    return cluster


def test_backup_that_is_written_again_survives_the_owner(cluster):
    cluster.start_node(cluster.owner)
    wait_until(lambda: len(cluster.select_records("frame_saved")) == 2)
    assert reconstruct_frame(cluster)


def test_backup_counts_after_a_late_mount(cluster):
    cluster.kill_node(cluster.holder)
    directory = get_backup_directory(cluster, cluster.holder)
    shutil.rmtree(directory)
    directory.with_name("away").rename(directory)
    cluster.start_node(cluster.holder)
    cluster.start_node(cluster.owner)
    wait_until(lambda: len(cluster.select_records("frame_saved")) == 2)
    assert reconstruct_frame(cluster)
