"""A forced recovery restores the last run before a reordering of the senders."""

import pytest
from cluster_harness import wait_until
from decision_loss import (
    force_recovery,
    read_next_frame,
    save_journaled_frame,
    start_without_new_receiver,
)
from local_cluster import SENDERS
from replica_copies import copy_replicas, install_copies
from sender_lists import change_senders


@pytest.fixture
def cluster(unstarted_cluster):
    start_without_new_receiver(unstarted_cluster)
    return unstarted_cluster


def restart_sender(cluster, name):
    """Returns once the sender has written a checkpoint."""
    cluster.kill_node(name)
    path = cluster.get_data_directory(name) / "decisions.journal"
    content = path.read_bytes()
    cluster.start_node(name)
    wait_until(lambda: path.read_bytes() != content)


@pytest.mark.parametrize("is_reordered", [False, True])
def test_run_before_a_reordering_keeps_its_senders_and_its_frame(cluster, is_reordered):
    included, excluded = SENDERS
    copy_replicas(cluster, "before")
    options = ["--first-frame-id", "0", "--allow-unready-receivers", "--wait"]
    cluster.run_operator("run", "start", "--exclude-senders", excluded, *options)
    cluster.senders = [included]
    owner = save_journaled_frame(cluster)
    cluster.senders = SENDERS
    cluster.run_operator("run", "stop", "--last-frame-id", "0", "--wait")
    change_senders(cluster, SENDERS[::-1] if is_reordered else SENDERS)
    cluster.run_operator("drain", "receiver-[0-2]", "--force")  # The frame gets no backup.
    for name in SENDERS * 2:  # This replaces the journal segment with the run's start.
        restart_sender(cluster, name)
    install_copies(cluster, "before")
    cluster.kill_node(owner, wipes_disk=True)
    cluster.start_node(owner)
    force_recovery(cluster)

    assert read_next_frame(cluster) == {0: included}
    assert cluster.run_json("run", "report")["senders"] == [included]
