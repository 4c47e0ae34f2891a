"""Copies of all replicas' data directories, and their restoration."""

import shutil

from decision_loss import wait_for_nodes
from local_cluster import SCHEDULERS, SENDERS


def reboot_replicas(cluster, change_directory):
    for name in SCHEDULERS:
        cluster.kill_node(name)
        change_directory(cluster.get_data_directory(name), cluster.directory / f"{name}.copy")
    cluster.remove_restart_records()
    for name in SCHEDULERS:
        cluster.start_node(name)


def restore_replicas(cluster):
    def restore_directory(directory, copy):
        shutil.rmtree(directory)
        shutil.copytree(copy, directory)

    for name in SENDERS:
        cluster.kill_node(name, wipes_disk=True)
    reboot_replicas(cluster, restore_directory)
    for name in SENDERS:
        cluster.start_node(name)
    cluster.wait_for_voters()


def copy_replicas(cluster, label):
    cluster.wait_for_voters()
    reboot_replicas(cluster, lambda directory, copy: shutil.copytree(directory, copy / label))
    cluster.wait_for_voters()
    wait_for_nodes(cluster)


def install_copies(cluster, label):
    for name in SCHEDULERS:
        cluster.kill_node(name, wipes_disk=True)
        shutil.copytree(
            cluster.directory / f"{name}.copy" / label, cluster.get_data_directory(name)
        )
