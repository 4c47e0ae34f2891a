"""A forced recovery restores the last run before a reordering of the senders."""

import pytest
from cluster_harness import wait_until
from operator_cluster import SENDERS
from test_forced_restoration import RecoveryCluster


@pytest.fixture
def cluster(tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "state"))
    cluster = RecoveryCluster(tmp_path)
    try:
        cluster.start_without_new_receiver()
        yield cluster
    finally:
        cluster.stop_cluster()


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
    cluster.copy_replicas("before")
    options = ["--first-frame-id", "0", "--allow-unready-receivers", "--wait"]
    cluster.run_operator("run", "start", "--exclude-senders", excluded, *options)
    cluster.senders = [included]
    owner = cluster.save_journaled_frame()
    cluster.senders = SENDERS
    cluster.run_operator("run", "stop", "--last-frame-id", "0", "--wait")
    cluster.change_senders(SENDERS[::-1] if is_reordered else SENDERS)
    cluster.run_operator("drain", "receiver-[0-2]", "--force")  # The frame gets no backup.
    for name in SENDERS * 2:  # This replaces the journal segment with the run's start.
        restart_sender(cluster, name)
    cluster.install_copies("before")
    cluster.kill_node(owner, wipes_disk=True)
    cluster.start_node(owner)
    cluster.force_recovery()

    assert cluster.read_next_frame() == {0: included}
    assert cluster.run_json("run", "report")["senders"] == [included]
