"""The nodes that `tfb diagnose` names after a forced recovery has lost their registrations."""

import pytest
from cluster_harness import wait_until
from operator_cluster import RECEIVERS, SENDERS
from test_known_issues import check_known_issue, mark_known_issue
from test_lost_decisions import LossCluster


@pytest.fixture
def cluster(tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "state"))
    cluster = LossCluster(tmp_path)
    try:
        cluster.start_cluster()
        yield cluster
    finally:
        cluster.stop_cluster()


def lose_registrations(cluster, names):
    """Restarts all nodes of a role before a run, and recovers during it from an older disk."""
    cluster.stop_survivor()
    for name in names:
        cluster.restart_node(name)
    cluster.wait_for_nodes()
    cluster.start_run(6000)
    wait_until(lambda: cluster.select_records("frame_saved"))
    cluster.force_recovery()
    record_type = names[0].partition("-")[0] + "_registered"
    wait_until(lambda: len(cluster.select_records(record_type)) == 2 * len(names))
    cluster.wait_for_nodes()


def list_diagnosed_nodes(cluster, cause):
    findings = cluster.run_json("diagnose", "--limit", 100)["findings"]
    return sorted({name for item in findings if item["cause"] == cause for name in item["nodes"]})


def test_only_a_receiver_that_restarts_during_the_run_is_down(cluster):
    lose_registrations(cluster, RECEIVERS)
    assert list_diagnosed_nodes(cluster, "receiver_down") == []
    cluster.restart_node(RECEIVERS[0])
    assert list_diagnosed_nodes(cluster, "receiver_down") == [RECEIVERS[0]]


@mark_known_issue("a sender's repeated registration counts as a restart")
def test_sender_that_registers_again_is_not_down(cluster):
    lose_registrations(cluster, SENDERS)
    check_known_issue(list_diagnosed_nodes(cluster, "sender_down"), expected=[], defective=SENDERS)
