"""The nodes that `tfb diagnose` names after a forced recovery or an archive."""

import pytest
from cluster_harness import wait_until
from decision_loss import (
    force_recovery,
    restart_until_registered,
    save_frame,
    start_run_at_zero,
    stop_survivor,
    wait_for_nodes,
)
from ledger_archives import archive_replica, start_idle_run
from local_cluster import RECEIVERS, SCHEDULERS, SENDERS


@pytest.fixture
def cluster(unstarted_cluster):
    cluster = unstarted_cluster
    cluster.start_cluster()
    return cluster


def lose_registrations(cluster, names):
    """Restarts all nodes of a role before a run, and recovers during it from an older disk."""
    stop_survivor(cluster)
    for name in names:
        restart_until_registered(cluster, name)
    wait_for_nodes(cluster)
    cluster.start_run(6000)
    wait_until(lambda: cluster.select_records("frame_saved"))
    force_recovery(cluster)
    record_type = names[0].partition("-")[0] + "_registered"
    wait_until(lambda: len(cluster.select_records(record_type)) == 2 * len(names))
    wait_for_nodes(cluster)


def list_diagnosed_nodes(cluster, cause):
    findings = cluster.run_json("diagnose", "--limit", 100)["findings"]
    return sorted({name for item in findings if item["cause"] == cause for name in item["nodes"]})


def archive_all_replicas(cluster, run_id):
    for name in SCHEDULERS:
        cluster.wait_for_output(
            ["run", "report", "--data-directory", cluster.get_data_directory(name)],
            lambda report: report["run_id"] == run_id,
        )
        cluster.kill_node(name)
        archive_replica(cluster, name, run_id, cluster.directory / f"archive-{run_id}" / name)
        cluster.start_node(name)
        cluster.wait_for_voters()


def wait_for_registrations(cluster, record_count):
    wait_until(lambda: len(cluster.select_records("receiver_registered")) == record_count)
    wait_for_nodes(cluster)


def test_only_a_receiver_that_restarts_during_the_run_is_down(cluster):
    lose_registrations(cluster, RECEIVERS)
    assert list_diagnosed_nodes(cluster, "receiver_down") == []
    restart_until_registered(cluster, RECEIVERS[0])
    assert list_diagnosed_nodes(cluster, "receiver_down") == [RECEIVERS[0]]


def test_sender_that_registers_again_is_not_down(cluster):
    lose_registrations(cluster, SENDERS)
    assert list_diagnosed_nodes(cluster, "sender_down") == []
    restart_until_registered(cluster, SENDERS[0])
    wait_until(lambda: len(cluster.select_records("sender_registered")) == 2 * len(SENDERS) + 1)
    assert list_diagnosed_nodes(cluster, "sender_down") == [SENDERS[0]]


def test_receiver_restart_in_the_outage_before_a_recovery_is_diagnosed(cluster):
    stop_survivor(cluster)
    start_run_at_zero(cluster)
    owner = save_frame(cluster)
    name = next(name for name in RECEIVERS if name != owner)
    for killed_name in [*SCHEDULERS[1:], name]:
        cluster.kill_node(killed_name)
    cluster.start_node(name)
    force_recovery(cluster)
    wait_for_registrations(cluster, len(RECEIVERS) + 1)
    assert list_diagnosed_nodes(cluster, "receiver_down") == [name]


def test_archive_after_a_recovery_names_no_healthy_receiver(cluster):
    stop_survivor(cluster)
    for name in RECEIVERS:
        restart_until_registered(cluster, name)
    wait_for_nodes(cluster)
    start_run_at_zero(cluster)
    save_frame(cluster)
    force_recovery(cluster)
    wait_for_registrations(cluster, 2 * len(RECEIVERS))
    assert list_diagnosed_nodes(cluster, "receiver_down") == []
    archive_all_replicas(cluster, 1)
    wait_for_nodes(cluster)
    assert list_diagnosed_nodes(cluster, "receiver_down") == []


def test_incomplete_names_file_hides_no_receiver_restart(cluster):
    def find_names_file(name):
        (path,) = cluster.get_data_directory(name).glob("ledger/*.names")
        return path

    start_idle_run(cluster, 1)
    archive_all_replicas(cluster, 1)
    # A replica that has got a new disk lacks this file.
    find_names_file(SCHEDULERS[0]).unlink()
    restart_until_registered(cluster, RECEIVERS[0])
    start_idle_run(cluster, 2)
    archive_all_replicas(cluster, 2)
    for name in [*SCHEDULERS, RECEIVERS[3]]:
        cluster.kill_node(name)
    for name in [RECEIVERS[3], *SCHEDULERS]:
        cluster.start_node(name)
    cluster.wait_for_voters()
    wait_for_registrations(cluster, 1)
    # Only one follower gets the complete file, whichever replica has won the election.
    incomplete_bytes, complete_bytes = (find_names_file(n).read_bytes() for n in SCHEDULERS[:2])
    follower = cluster.list_followers()[-1]
    for name in SCHEDULERS:
        find_names_file(name).write_bytes(complete_bytes if name == follower else incomplete_bytes)
    assert list_diagnosed_nodes(cluster, "receiver_down") == [RECEIVERS[3]]


def test_recovery_with_late_senders_names_no_healthy_receiver(cluster):
    cluster.start_run(20)
    stop_survivor(cluster)
    cluster.finish_run(20)
    for name in RECEIVERS:
        restart_until_registered(cluster, name)
    wait_for_nodes(cluster)
    for name in SENDERS:
        cluster.kill_node(name)
    force_recovery(cluster)
    wait_until(lambda: len(cluster.select_records("receiver_registered")) == 2 * len(RECEIVERS))
    for name in SENDERS:
        cluster.start_node(name)
    wait_until(lambda: cluster.select_records("run_changed", state="stopped"))
    wait_for_nodes(cluster)
    assert list_diagnosed_nodes(cluster, "receiver_down") == []


def test_restart_during_a_run_is_diagnosed_after_its_registration_is_lost(cluster):
    def list_down_nodes():
        causes = ["sender_down", "receiver_down"]
        return [name for cause in causes for name in list_diagnosed_nodes(cluster, cause)]

    names = [SENDERS[1], RECEIVERS[3]]
    start_run_at_zero(cluster)
    stop_survivor(cluster)
    for name in names:
        restart_until_registered(cluster, name)
    wait_for_nodes(cluster)
    assert list_down_nodes() == names
    force_recovery(cluster)
    wait_for_registrations(cluster, len(RECEIVERS) + 1)
    assert list_down_nodes() == names
