"""Open defects in the receivers that `tfb diagnose` names after a recovery or an archive."""

import pytest
from cluster_harness import wait_until
from operator_cluster import RECEIVERS, SCHEDULERS, SENDERS
from test_known_issues import check_known_issue, mark_known_issue
from test_ledger_archive import archive_replica, start_idle_run, wait_for_voters
from test_lost_decisions import LossCluster
from test_recovery_diagnosis import list_diagnosed_nodes


@pytest.fixture
def cluster(tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "state"))
    cluster = LossCluster(tmp_path)
    try:
        cluster.start_cluster()
        yield cluster
    finally:
        cluster.stop_cluster()


def archive_all_replicas(cluster, run_id):
    for name in SCHEDULERS:
        cluster.wait_for_output(
            ["run", "report", "--data-directory", cluster.get_data_directory(name)],
            lambda report: report["run_id"] == run_id,
        )
        cluster.kill_node(name)
        archive_replica(cluster, name, run_id, cluster.directory / f"archive-{run_id}" / name)
        cluster.start_node(name)
        wait_for_voters(cluster)


def wait_for_registrations(cluster, record_count):
    wait_until(lambda: len(cluster.select_records("receiver_registered")) == record_count)
    cluster.wait_for_nodes()


@mark_known_issue("a restart in the outage counts as a repeated registration")
def test_receiver_restart_in_the_outage_before_a_recovery_is_diagnosed(cluster):
    cluster.stop_survivor()
    cluster.start_run_at_zero()
    owner = cluster.save_frame()
    name = next(name for name in RECEIVERS if name != owner)
    for killed_name in [*SCHEDULERS[1:], name]:
        cluster.kill_node(killed_name)
    cluster.start_node(name)
    cluster.force_recovery()
    wait_for_registrations(cluster, len(RECEIVERS) + 1)
    check_known_issue(list_diagnosed_nodes(cluster, "receiver_down"), expected=[name], defective=[])


@mark_known_issue("the archive removes decisions_lost, and keeps the repeated registrations")
def test_archive_after_a_recovery_names_no_healthy_receiver(cluster):
    cluster.stop_survivor()
    for name in RECEIVERS:
        cluster.restart_node(name)
    cluster.wait_for_nodes()
    cluster.start_run_at_zero()
    cluster.save_frame()
    cluster.force_recovery()
    wait_for_registrations(cluster, 2 * len(RECEIVERS))
    assert list_diagnosed_nodes(cluster, "receiver_down") == []
    archive_all_replicas(cluster, 1)
    cluster.wait_for_nodes()
    check_known_issue(
        list_diagnosed_nodes(cluster, "receiver_down"), expected=[], defective=RECEIVERS
    )


@mark_known_issue("a names file with one receiver counts as complete")
def test_incomplete_names_file_hides_no_receiver_restart(cluster):
    def find_names_file(name):
        (path,) = cluster.get_data_directory(name).glob("ledger/*.names")
        return path

    start_idle_run(cluster, 1)
    archive_all_replicas(cluster, 1)
    # A replica that has got a new disk lacks this file.
    find_names_file(SCHEDULERS[0]).unlink()
    cluster.restart_node(RECEIVERS[0])
    start_idle_run(cluster, 2)
    archive_all_replicas(cluster, 2)
    for name in [*SCHEDULERS, RECEIVERS[3]]:
        cluster.kill_node(name)
    for name in [RECEIVERS[3], *SCHEDULERS]:
        cluster.start_node(name)
    wait_for_voters(cluster)
    wait_for_registrations(cluster, 1)
    # Only one follower gets the complete file, whichever replica has won the election.
    incomplete_bytes, complete_bytes = (find_names_file(n).read_bytes() for n in SCHEDULERS[:2])
    follower = cluster.list_followers()[-1]
    for name in SCHEDULERS:
        find_names_file(name).write_bytes(complete_bytes if name == follower else incomplete_bytes)
    check_known_issue(
        list_diagnosed_nodes(cluster, "receiver_down"), expected=[RECEIVERS[3]], defective=[]
    )


@mark_known_issue("the repeated registrations precede the restoration of the run's stop")
def test_recovery_with_late_senders_names_no_healthy_receiver(cluster):
    cluster.start_run(20)
    cluster.stop_survivor()
    cluster.finish_run(20)
    for name in RECEIVERS:
        cluster.restart_node(name)
    cluster.wait_for_nodes()
    for name in SENDERS:
        cluster.kill_node(name)
    cluster.force_recovery()
    wait_until(lambda: len(cluster.select_records("receiver_registered")) == 2 * len(RECEIVERS))
    for name in SENDERS:
        cluster.start_node(name)
    wait_until(lambda: cluster.select_records("run_changed", state="stopped"))
    cluster.wait_for_nodes()
    check_known_issue(
        list_diagnosed_nodes(cluster, "receiver_down"), expected=[], defective=RECEIVERS
    )
